#pragma once

#include <sys/epoll.h>
#include <sys/uio.h>

#include <deque>
#include <vector>

#include "workload.h"

namespace ldfs::roofline {

inline constexpr size_t kMaxVectorCount = 256;

struct Connection {
  int socket = -1;
  std::deque<iovec> unsent_vectors;
  bool is_send_scheduled = false;
  bool is_blocked = false;
  size_t partial_size = 0;  // The received bytes of an incomplete message.

  // On a server.
  bool is_forwarded = false;  // Its records also go to the backup.
  std::vector<char> partial_frame;

  // On a client.
  size_t client_index = 0;
  std::deque<size_t> awaited_slots;  // One for each unanswered record.
};

// The sockets of one thread. Large sends pass page references, so on loopback they have the copies
// of zero-copy sends on a NIC.
class SocketLoop {
 public:
  SocketLoop();

  Connection& add_connection(int socket);

 protected:
  void watch_descriptor(int operation, int descriptor, uint32_t events,
                        Connection* connection) const;
  // The caller keeps the bytes unchanged until the peer has received them.
  void queue_bytes(Connection& connection, void* data, size_t size);
  void queue_zeros(Connection& connection, size_t size);
  void flush_connections();
  // Returns the number of messages that the read completes.
  static size_t receive_small_messages(Connection& connection, size_t message_size);

  template <typename Handler>
  void poll_connections(Handler handle_readable) {
    std::array<epoll_event, 64> events;
    const int count = epoll_wait(epoll_, events.data(), events.size(), -1);
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      auto* const connection = static_cast<Connection*>(event.data.ptr);
      if (connection == nullptr) continue;
      if ((event.events & EPOLLOUT) != 0) send_queued_bytes(*connection);
      if ((event.events & EPOLLIN) != 0) handle_readable(*connection);
    }
  }

  std::deque<Connection> connections_;

 private:
  void send_queued_bytes(Connection& connection);
  // Returns the number of bytes that the socket took, and sets `connection.is_blocked`.
  size_t send_vectors(Connection& connection, std::span<iovec> vectors, ssize_t offered_size) const;

  int epoll_;
  int null_device_;
  std::array<int, 2> pipe_{};
  std::vector<Connection*> scheduled_connections_;
};

}  // namespace ldfs::roofline
