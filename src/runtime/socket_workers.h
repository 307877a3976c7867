// Moves the receive and send calls of a busy event loop to other threads. On a loop that serves
// thousands of sockets they cost more than all other work. See journal/performance.md.
#pragma once

#include <mutex>
#include <optional>

#include "common/buffer.h"
#include "runtime/worker_pool.h"

namespace ldfs {

// The outcome of one non-blocking system call.
struct TransferResult {
  size_t size = 0;
  int error_number = 0;  // Never EAGAIN, which is a size of 0. ECONNRESET at the end of the stream.
};

TransferResult receive_bytes(int socket, std::span<char> destination);
TransferResult send_bytes(int socket, std::span<const std::string_view> sources);

// One receive_bytes(), made by the first thread that asks for it. Thread-safe.
class BackgroundRead {
 public:
  BackgroundRead(int socket, std::span<char> destination)
      : socket_(socket), destination_(destination) {}

  TransferResult receive_once();
  // Afterwards no thread uses the socket or the destination.
  void cancel();

 private:
  int socket_;
  std::span<char> destination_;
  std::mutex mutex_;
  std::optional<TransferResult> result_;
};

// Bytes that precede all later writes to their socket. Thread-safe.
class BackgroundWrite {
 public:
  BackgroundWrite(int socket, std::vector<Buffer> buffers)
      : socket_(socket), buffers_(std::move(buffers)) {}

  // Adds bytes for the first send_remainder(), and never waits for a system call. Returns false if
  // that call has returned, or if many bytes are waiting already.
  bool try_append(absl::FunctionRef<std::vector<Buffer>()> take_buffers);
  // Returns 0 once the kernel has all bytes, EAGAIN if the socket is full, or the socket's errno.
  int send_remainder();
  // Afterwards no thread uses the socket.
  void cancel();

 private:
  // Makes one system call, and returns whether the kernel accepted all of `buffers_`.
  bool send_buffers();

  int socket_;
  std::mutex mutex_;  // Guards the next two, and is held during a system call.
  std::vector<Buffer> buffers_;
  int error_number_ = 0;
  std::mutex append_mutex_;  // Guards the next two.
  std::vector<Buffer> appended_buffers_;
  bool is_appendable_ = true;
};

// The threads, and the rule for using them. They add CPU time, so only a saturated loop gets them.
class SocketOffload {
 public:
  SocketOffload(EventLoop& loop, size_t thread_count);

  // Each counts one transfer, and returns whether it belongs on another thread.
  bool admit_read();
  bool admit_write();

  void submit_read(std::shared_ptr<BackgroundRead> transfer);
  // `on_incomplete` runs on the loop if the socket was full or has failed.
  void submit_write(std::shared_ptr<BackgroundWrite> transfer, Callback on_incomplete);

 private:
  bool admit_transfer();
  // Returns the percentage of the time since the previous call for which this thread has run.
  int64_t sample_utilization(TimePoint now);

  Clock& clock_;
  // Both counts are of the current loop iteration.
  size_t transfer_count_ = 0;
  size_t background_read_count_ = 0;
  DeferredCall reset_counts_;
  TimePoint saturated_until_;
  bool is_busy_ = false;
  TimePoint sample_time_;
  Duration sampled_cpu_time_{};          // Of the loop's thread, at `sample_time_`.
  EventLoop::Submitter submit_to_loop_;  // Declared before the pools, whose jobs use it.
  WorkerPool readers_;
  WorkerPool writers_;
};

// Returns the `thread_count` that suits the cores that this process may use; 0 below 8 cores.
size_t choose_socket_thread_count();

}  // namespace ldfs
