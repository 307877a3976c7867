#pragma once

#include <atomic>
#include <random>

#include "socket_loop.h"

namespace ldfs::roofline {

// Some clients, each with one connection to each server. The connections are ordered by client, and
// then by server. A slot is one record of a client's application buffer.
class ClientLoop : public SocketLoop {
 public:
  // Adds the size of each answered record to `finished_size`.
  ClientLoop(const Workload& workload, size_t seed, std::atomic<size_t>& finished_size)
      : workload_(workload), finished_size_(finished_size), random_(seed) {}

  void prepare_memory();
  [[noreturn]] void run_loop();

 private:
  std::span<char> get_payload(size_t slot) const;
  uint32_t compute_checksum(size_t slot) const;
  void send_batches(size_t client_index);
  void queue_request(Connection& connection, size_t slot);
  void handle_replies(Connection& connection);
  // Receives into the application buffer. Returns the number of completed records.
  size_t receive_records(Connection& connection);

  const Workload& workload_;
  std::atomic<size_t>& finished_size_;
  char* payloads_ = nullptr;
  std::vector<Header> headers_;
  std::vector<std::deque<size_t>> free_slots_;  // By client.
  std::mt19937 random_;
};

}  // namespace ldfs::roofline
