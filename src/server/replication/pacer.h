#pragma once

#include "runtime/future.h"
#include "server/server_context.h"

namespace ldfs {

// Limits a background task to a fifth of the time while clients are using this server.
class Pacer {
 public:
  explicit Pacer(const ServerContext& context) : context_(context) {}

  // Call after each step of the task.
  Task<> finish_step() {
    constexpr Duration kMaxDelay = 1s;
    const Duration step_time = context_.now() - step_start_time_;
    const bool has_client_traffic = get_client_bytes() != client_bytes_;
    client_bytes_ = get_client_bytes();
    if (has_client_traffic) {
      co_await sleep_for(context_.runtime.clock, std::min(4 * step_time, kMaxDelay));
    }
    step_start_time_ = context_.now();
  }

 private:
  uint64_t get_client_bytes() const {
    return context_.metrics.written_bytes + context_.metrics.replicated_bytes +
           context_.metrics.read_bytes;
  }

  const ServerContext& context_;
  TimePoint step_start_time_ = context_.now();
  uint64_t client_bytes_ = get_client_bytes();
};

}  // namespace ldfs
