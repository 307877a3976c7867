#pragma once

#include <liburing.h>

#include <random>

#include "socket_loop.h"

namespace ldfs::roofline {

// One thread of a server. It receives into aligned log buffers, verifies each record, and writes
// and forwards those same buffers. In a restore, each request gets a random record of its log.
class ServerLoop : public SocketLoop {
 public:
  explicit ServerLoop(const Workload& workload) : workload_(workload) {}

  void set_backup(Connection& connection) { backup_ = &connection; }
  void prepare_memory();
  [[noreturn]] void run_loop();

 private:
  struct LogBuffer {
    char* data = nullptr;
    size_t size = 0;
    size_t run_count = 0;
    bool is_durable = false;
  };
  // The records of one receive call.
  struct Run {
    Connection* connection = nullptr;
    size_t record_count = 0;
    LogBuffer* buffer = nullptr;
    size_t required_acknowledged_count = 0;
  };
  struct Read {
    Connection* connection = nullptr;
    char* frame = nullptr;
  };

  void open_log();
  uint32_t compute_checksum(const char* frame) const;
  void verify_frame(const char* frame) const;

  // Returns whether the call filled the current buffer, so that the socket may have more.
  bool receive_records(Connection& connection);
  void write_current_buffer();
  void reply_to_committed(std::deque<Run>& runs);

  size_t get_read_size() const;
  void start_reads();
  void finish_read(const Read& read);
  void finish_transfers();

  const Workload& workload_;
  Connection* backup_ = nullptr;
  char* memory_ = nullptr;
  size_t memory_size_ = 0;
  int file_ = -1;  // Not open for the modelled device.
  bool has_ring_ = false;
  io_uring ring_{};

  size_t buffer_size_ = 0;
  size_t file_offset_ = 0;
  size_t forwarded_count_ = 0;
  size_t acknowledged_count_ = 0;
  std::deque<LogBuffer> buffers_;
  std::vector<LogBuffer*> free_buffers_;
  LogBuffer* current_buffer_ = nullptr;
  std::deque<Run> primary_runs_;
  std::deque<Run> backup_runs_;

  size_t stored_count_ = 0;
  size_t read_count_ = 0;
  size_t running_read_count_ = 0;
  std::deque<Connection*> waiting_reads_;
  std::minstd_rand random_;
};

}  // namespace ldfs::roofline
