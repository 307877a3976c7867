#include "runtime/page_sender.h"

#include <absl/container/inlined_vector.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <array>
#include <csignal>

namespace ldfs {
namespace {

// Below this, the second system call costs more than the copy.
constexpr size_t kMinBorrowedSize = 64 * kKiB;
// The other sources are copied to new pages, so they must be a small part.
constexpr size_t kMinBorrowedRatio = 16;
constexpr size_t kArenaSize = kMiB;
constexpr int kPipeSize = 512 * kKiB;

bool is_enabled = false;

std::span<iovec> skip_bytes(std::span<iovec> vectors, size_t size) {
  for (; !vectors.empty() && size >= vectors.front().iov_len; vectors = vectors.subspan(1)) {
    size -= vectors.front().iov_len;
  }
  if (size > 0) {
    iovec& first = vectors.front();
    first = {static_cast<char*>(first.iov_base) + size, first.iov_len - size};
  }
  return vectors;
}

}  // namespace

void PageSender::enable_for_process() {
  std::signal(SIGPIPE, SIG_IGN);
  is_enabled = true;
}

PageSender* PageSender::find_for_thread() {
  if (!is_enabled) return nullptr;
  static thread_local PageSender sender;
  return &sender;
}

bool PageSender::is_suitable(int socket) {
  std::array<char, 16> name{};
  socklen_t size = name.size();
  return getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size) == 0 &&
         !std::string_view(name.data(), name.size()).starts_with("bbr");
}

PageSender::~PageSender() {
  if (arena_) munmap(arena_, kArenaSize);
}

std::optional<ssize_t> PageSender::try_send(int socket, std::span<const std::string_view> sources,
                                            const SourceSet& borrowed) {
  size_t borrowed_size = 0;
  size_t copied_size = 0;
  for (size_t index = 0; index < sources.size(); ++index) {
    (borrowed[index] ? borrowed_size : copied_size) += sources[index].size();
  }
  if (is_refused_ || borrowed_size < std::max(kMinBorrowedSize, copied_size * kMinBorrowedRatio)) {
    return std::nullopt;
  }
  char* copy = allocate_immutable(copied_size);
  if (!copy || !open_pipe()) return std::nullopt;
  absl::InlinedVector<iovec, 64> vectors;
  for (size_t index = 0; index < sources.size(); ++index) {
    const std::string_view source = sources[index];
    vectors.push_back({borrowed[index] ? const_cast<char*>(source.data()) : copy, source.size()});
    if (!borrowed[index]) copy += source.copy(copy, source.size());
  }
  return splice_vectors(socket, vectors);
}

bool PageSender::open_pipe() {
  if (read_end_.is_open()) return true;
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return false;
  read_end_ = FileDescriptor(ends[0]);
  write_end_ = FileDescriptor(ends[1]);
  // Past the user's limit of pipe memory, a pipe has only two pages.
  is_refused_ = fcntl(write_end_.get(), F_SETPIPE_SZ, kPipeSize) < 0;
  return !is_refused_;
}

// The sockets keep the pages of an unmapped arena for as long as they need them.
char* PageSender::allocate_immutable(size_t size) {
  if (size > kArenaSize) return nullptr;
  if (!arena_ || size > kArenaSize - arena_used_size_) {
    void* const memory =
        mmap(nullptr, kArenaSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) return nullptr;
    if (arena_) munmap(arena_, kArenaSize);
    arena_ = static_cast<char*>(memory);
    arena_used_size_ = 0;
  }
  return arena_ + std::exchange(arena_used_size_, arena_used_size_ + size);
}

std::optional<ssize_t> PageSender::splice_vectors(int socket, std::span<iovec> vectors) {
  ssize_t total_size = 0;
  while (!vectors.empty()) {
    const ssize_t piped_size =
        vmsplice(write_end_.get(), vectors.data(), vectors.size(), SPLICE_F_NONBLOCK);
    if (piped_size <= 0) {
      is_refused_ = true;
      return total_size > 0 ? std::optional(total_size) : std::nullopt;
    }
    vectors = skip_bytes(vectors, piped_size);
    const ssize_t size = splice(read_end_.get(), nullptr, socket, nullptr, piped_size,
                                SPLICE_F_NONBLOCK | (vectors.empty() ? 0 : SPLICE_F_MORE));
    if (size < piped_size) {
      // Replacing the pipe discards the bytes that the socket has not taken.
      const int error_number = errno;
      read_end_ = {};
      write_end_ = {};
      open_pipe();
      errno = error_number;
      return size < 0 && (total_size == 0 || errno != EAGAIN)
                 ? -1
                 : total_size + std::max<ssize_t>(size, 0);
    }
    total_size += size;
  }
  return total_size;
}

}  // namespace ldfs
