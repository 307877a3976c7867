#include "fuse/fuse_reply.h"

#include <linux/fuse.h>
#include <sys/uio.h>

#include <array>
#include <tuple>
#include <utility>

namespace ldfs {

void FuseReply::append_struct(const auto& fields) {
  const char* const bytes = reinterpret_cast<const char*>(&fields);
  arguments_.insert(arguments_.end(), bytes, bytes + sizeof(fields));
}

FuseReply FuseReply::make_data(ReplyAddress address, Buffer data) {
  FuseReply reply(address);
  reply.data_ = std::move(data);
  return reply;
}

FuseReply FuseReply::make_written(ReplyAddress address, size_t byte_count) {
  FuseReply reply(address);
  reply.append_struct(fuse_write_out{.size = static_cast<uint32_t>(byte_count)});
  return reply;
}

FuseReply FuseReply::make_ioctl(ReplyAddress address, size_t result, std::string_view output) {
  FuseReply reply(address);
  reply.append_struct(fuse_ioctl_out{.result = static_cast<int32_t>(result)});
  reply.arguments_.insert(reply.arguments_.end(), output.begin(), output.end());
  return reply;
}

// The kernel pins the page of each vector, so the header and the arguments are one.
void FuseReply::send() const {
  const size_t size = sizeof(fuse_out_header) + arguments_.size() + data_.size();
  const fuse_out_header header{static_cast<uint32_t>(size), 0, address_.request_id};
  const char* const header_bytes = reinterpret_cast<const char*>(&header);
  absl::InlinedVector<char, 160> prefix(header_bytes, header_bytes + sizeof(header));
  prefix.insert(prefix.end(), arguments_.begin(), arguments_.end());
  const std::array vectors = {iovec{prefix.data(), prefix.size()},
                              iovec{const_cast<char*>(data_.data()), data_.size()}};
  std::ignore = writev(address_.device, vectors.data(), data_.empty() ? 1 : 2);
}

}  // namespace ldfs
