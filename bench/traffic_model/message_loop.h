// The cheapest transport that can carry the checkpoint's messages. It shares no code with that of
// ldfs, whose cost it is the reference for. Any local failure aborts.
#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

namespace ldfs::model {

struct Header {
  uint32_t payload_size = 0;  // 0 in an acknowledgement.
  int32_t backup = 0;
  uint64_t id = 0;
};

struct Message {
  Header header;
  char* payload = nullptr;
};

struct Connection {
  int descriptor = -1;
  Message incoming;
  size_t header_bytes = 0;
  size_t payload_bytes = 0;
  std::deque<Message> send_queue;
  size_t sent_bytes = 0;  // Of the first message.
  bool is_dirty = false;
};

// One thread's edge-triggered loop. Each iteration sends one batch on each connection.
class MessageLoop {
 public:
  MessageLoop();
  virtual ~MessageLoop() = default;

 protected:
  virtual void handle_message(Connection& connection, Message message) = 0;
  virtual void handle_disconnect() {}
  virtual char* allocate_payload() { return nullptr; }
  virtual void release_payload(char* /*payload*/) {}

  void listen_on(const std::string& address);
  // Does not wait for the connection, so an unreachable host delays only its own messages.
  Connection& connect_to(const std::string& address);
  void queue_message(Connection& connection, Message message);
  void run_iteration(int timeout_ms);

 private:
  Connection& add_connection(int descriptor);
  void receive_messages(Connection& connection);
  void send_messages(Connection& connection);

  int epoll_descriptor_;
  int listen_descriptor_ = -1;
  std::deque<Connection> connections_;  // Closed ones stay, because pending writes refer to them.
  std::vector<Connection*> dirty_connections_;
};

}  // namespace ldfs::model
