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
// A server needs no SendGuard, and its buffers are in huge pages.
constexpr size_t kMinServerBorrowedSize = 32 * kKiB;
// The other sources are copied to new pages, so they must be a small part.
constexpr size_t kMinBorrowedRatio = 16;
constexpr size_t kArenaSize = kMiB;
constexpr int kPipeSize = 512 * kKiB;

// All pipes of a user share 64 MiB by default, and a node may have hundreds of clients.
constexpr int kLibraryPipeSize = 128 * kKiB;

std::optional<PageSender::Owner> process_owner;

// Discards the SIGPIPE that this thread raises while the object exists.
class SigpipeSuppression {
 public:
  SigpipeSuppression() {
    sigemptyset(&signals_);
    sigaddset(&signals_, SIGPIPE);
    sigset_t previous;
    pthread_sigmask(SIG_BLOCK, &signals_, &previous);
    was_blocked_ = sigismember(&previous, SIGPIPE) == 1;
    was_pending_ =
        was_blocked_ && sigpending(&previous) == 0 && sigismember(&previous, SIGPIPE) == 1;
  }
  SigpipeSuppression(const SigpipeSuppression&) = delete;
  SigpipeSuppression& operator=(const SigpipeSuppression&) = delete;
  ~SigpipeSuppression() {
    const int error_number = errno;
    const timespec timeout{};
    if (may_be_raised_ && !was_pending_)
      TEMP_FAILURE_RETRY(sigtimedwait(&signals_, nullptr, &timeout));
    if (!was_blocked_) pthread_sigmask(SIG_UNBLOCK, &signals_, nullptr);
    errno = error_number;
  }

  void record_failure() { may_be_raised_ = true; }

 private:
  sigset_t signals_{};
  bool was_blocked_ = false;
  bool was_pending_ = false;
  bool may_be_raised_ = false;
};

// Whether the last of the first `size` bytes of `sources` is borrowed. `size` is positive.
bool ends_in_borrowed(std::span<const std::string_view> sources, const SourceSet& borrowed,
                      size_t size) {
  size_t index = 0;
  for (; size > sources[index].size(); ++index) size -= sources[index].size();
  return borrowed[index];
}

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

void PageSender::enable_for_process(Owner owner) {
  std::signal(SIGPIPE, SIG_IGN);
  process_owner = owner;
}

PageSender* PageSender::find_for_thread() {
  if (!process_owner) return nullptr;
  static thread_local PageSender sender(*process_owner);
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
                                            const SourceSet& borrowed, SendGuard& guard) {
  size_t borrowed_size = 0;
  size_t copied_size = 0;
  for (size_t index = 0; index < sources.size(); ++index) {
    (borrowed[index] ? borrowed_size : copied_size) += sources[index].size();
  }
  const size_t min_size = owner_ == Owner::kServer ? kMinServerBorrowedSize : kMinBorrowedSize;
  const bool is_cheaper = !is_refused_ && copied_size <= kArenaSize &&
                          borrowed_size >= std::max(min_size, copied_size * kMinBorrowedRatio);
  if (!is_cheaper && !guard.is_pending()) return std::nullopt;
  if (owner_ == Owner::kServer) return send_pages(socket, sources, borrowed, nullptr);
  if (!guard.allocate_page()) return std::nullopt;

  absl::InlinedVector<std::string_view, 4> prefix;
  if (!is_cheaper) {
    // The next call copies what follows the guard's byte.
    while (prefix.size() < sources.size() && borrowed[prefix.size()])
      prefix.push_back(sources[prefix.size()]);
    if (prefix.size() < sources.size()) prefix.push_back(sources[prefix.size()].substr(0, 1));
    sources = prefix;
  }
  const std::optional<ssize_t> size = send_pages(socket, sources, borrowed, &guard);
  if (!size && guard.is_pending()) {
    errno = ECONNRESET;
    return -1;
  }
  if (size > 0) guard.set_pending(ends_in_borrowed(sources, borrowed, *size));
  return size;
}

std::optional<ssize_t> PageSender::send_pages(int socket, std::span<const std::string_view> sources,
                                              const SourceSet& borrowed, SendGuard* guard) {
  size_t copied_size = 0;
  for (size_t index = 0; index < sources.size(); ++index)
    copied_size += borrowed[index] ? 0 : sources[index].size();
  char* copy = allocate_immutable(copied_size);
  if (!copy || !open_pipe()) return std::nullopt;
  absl::InlinedVector<iovec, 64> vectors;
  bool follows_borrowed = guard != nullptr && guard->is_pending();
  for (size_t index = 0; index < sources.size(); ++index) {
    std::string_view source = sources[index];
    if (source.empty()) continue;
    if (std::exchange(follows_borrowed, borrowed[index]) && !borrowed[index] && guard != nullptr) {
      vectors.push_back({guard->get_byte(source.front()), 1});
      source.remove_prefix(1);
      if (source.empty()) continue;
    }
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
  is_refused_ = fcntl(write_end_.get(), F_SETPIPE_SZ,
                      owner_ == Owner::kLibrary ? kLibraryPipeSize : kPipeSize) < 0;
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
  std::optional<SigpipeSuppression> suppression;
  if (owner_ == Owner::kLibrary) suppression.emplace();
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
      if (suppression) suppression->record_failure();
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
