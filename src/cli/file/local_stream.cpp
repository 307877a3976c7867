#include "cli/file/local_stream.h"

#include <poll.h>

namespace ldfs::cli {

LocalStream::LocalStream(EventLoop& loop, std::string name, FileDescriptor file, bool is_positional)
    : name_(std::move(name)),
      file_(std::move(file)),
      is_positional_(is_positional),
      workers_(loop, is_positional ? 4 : 1) {}

Task<StatusOr<Buffer>> LocalStream::read(uint64_t offset, size_t length) {
  return workers_.run([=, this] { return read_blocking(offset, length); });
}

Task<Status> LocalStream::append(Buffer data) {
  return workers_.run([this, data = std::move(data)] {
    for (std::string_view bytes = data.view(); !bytes.empty();) {
      if (has_ended_) return make_error(ECANCELED, "write {:?}: cancelled", name_);
      const ssize_t count = write(file_.get(), bytes.data(), bytes.size());
      if (count < 0 && errno == EAGAIN) {
        pollfd request{file_.get(), POLLOUT};
        poll(&request, 1, /*timeout=*/100);
        continue;
      }
      if (count < 0) {
        has_ended_ = true;
        return make_system_error(fmt::format("write {:?}", name_));
      }
      bytes.remove_prefix(count);
    }
    return OkStatus();
  });
}

Task<Status> LocalStream::sync_file() {
  return workers_.run([this] {
    return fsync(file_.get()) == 0 ? OkStatus()
                                   : make_system_error(fmt::format("write {:?}", name_));
  });
}

StatusOr<Buffer> LocalStream::read_blocking(uint64_t offset, size_t length) {
  Buffer buffer = Buffer::allocate(length);
  size_t size = 0;
  while (size < length) {
    const std::span<char> rest = buffer.span().subspan(size);
    const ssize_t count = is_positional_
                              ? pread(file_.get(), rest.data(), rest.size(), offset + size)
                              : read_sequentially(rest);
    if (count < 0) return make_system_error(fmt::format("read {:?}", name_));
    if (count == 0) break;
    size += count;
  }
  return buffer.slice(0, size);
}

ssize_t LocalStream::read_sequentially(std::span<char> destination) {
  // Polling with a timeout keeps an idle pipe from blocking the destructor.
  for (pollfd request{file_.get(), POLLIN}; !has_ended_;) {
    if (poll(&request, 1, /*timeout=*/100) <= 0) continue;
    const ssize_t count = ::read(file_.get(), destination.data(), destination.size());
    if (count != 0) return count;
    has_ended_ = true;
  }
  return 0;
}

}  // namespace ldfs::cli
