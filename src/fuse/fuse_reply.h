#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "common/buffer.h"

namespace ldfs {

struct ReplyAddress {
  int device = -1;  // The descriptor of /dev/fuse.
  uint64_t request_id = 0;
};

// A successful reply to the kernel. Unlike a request of libfuse, it shares no state between
// threads.
class FuseReply {
 public:
  static FuseReply make_data(ReplyAddress address, Buffer data);
  static FuseReply make_written(ReplyAddress address, size_t byte_count);
  static FuseReply make_ioctl(ReplyAddress address, size_t result, std::string_view output);

  // Does nothing if the kernel no longer has the request.
  void send() const;

 private:
  explicit FuseReply(ReplyAddress address) : address_(address) {}
  void append_struct(const auto& fields);

  ReplyAddress address_;
  absl::InlinedVector<char, 144> arguments_;  // Those for a step of a queue fit.
  Buffer data_;
};

}  // namespace ldfs
