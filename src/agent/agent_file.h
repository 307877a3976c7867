// The agent is the mount's side of the shared memory of preload/protocol.h. It knows nothing of
// FUSE: it gets each command with an AgentFile, and with a test of whether its caller is alive.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string_view>

#include "agent/early_reply.h"
#include "client/client.h"
#include "client/split_call.h"

namespace ldfs {

// See IoOptions::is_caller_alive. It is thread-safe.
using LivenessCheck = std::function<bool()>;

// The open file description on which a command has arrived. The calls are those of Client.
class AgentFile {
 public:
  virtual ~AgentFile() = default;

  virtual const FileLayout& get_layout() const = 0;
  virtual std::shared_ptr<SplitCall> record_call_start(bool may_overlap) const = 0;

  // `call` and `early_reply` may be null.
  virtual Task<StatusOr<uint64_t>> read_list(std::span<const IoRange> ranges, IoOptions options,
                                             EarlyReply* early_reply) = 0;
  virtual Task<Status> write_list(std::span<const IoRange> ranges, IoOptions options,
                                  SplitCall* call, EarlyReply* early_reply) = 0;
  virtual Task<StatusOr<uint64_t>> append(std::string_view data, LivenessCheck is_caller_alive) = 0;
  // Precedes the reply to a write that ends at `end_offset`, so that the node's later calls see it.
  virtual Task<> publish_end_offset(uint64_t end_offset) = 0;
  // The running long call has started its last list, so its neighbors need not wait for it.
  virtual void finish_submissions(bool is_write) = 0;
};

}  // namespace ldfs
