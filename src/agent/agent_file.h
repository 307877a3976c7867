// The agent is the mount's side of the shared memory of preload/protocol.h. It knows nothing of
// FUSE: it gets each command with an AgentFile, and with a test of whether its caller is alive.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "client/client.h"

namespace ldfs {

// See IoOptions::is_caller_alive.
using LivenessCheck = std::function<bool()>;

// The open file description on which a command has arrived. The calls are those of Client.
class AgentFile {
 public:
  virtual ~AgentFile() = default;

  virtual const FileLayout& get_layout() const = 0;
  virtual std::shared_ptr<CallStart> record_call_start() const = 0;

  virtual Task<StatusOr<size_t>> read(std::span<char> destination, uint64_t offset,
                                      std::vector<DeferredCopy>* deferred_copies) = 0;
  virtual Task<StatusOr<uint64_t>> read_list(std::span<const IoRange> ranges,
                                             IoOptions options) = 0;
  virtual Task<Status> write_list(std::span<const IoRange> ranges, IoOptions options) = 0;
  virtual Task<StatusOr<uint64_t>> append(std::string_view data, LivenessCheck is_caller_alive) = 0;
  // Precedes the reply to a write that ends at `end_offset`, so that the node's later calls see it.
  virtual Task<> publish_end_offset(uint64_t end_offset) = 0;
};

}  // namespace ldfs
