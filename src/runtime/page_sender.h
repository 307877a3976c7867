#pragma once

#include <sys/uio.h>

#include <optional>
#include <span>
#include <string_view>

#include "common/file_descriptor.h"
#include "runtime/network.h"
#include "runtime/send_guard.h"

namespace ldfs {

// Sends on TCP sockets without a copy: vmsplice(2) and splice(2) give a socket references to the
// pages of the borrowed sources. journal/mount-handovers.md has the measurements.
class PageSender {
 public:
  enum class Owner : uint8_t {
    kServer,   // It keeps its buffers unchanged until the peer has read them.
    kMount,    // A failed call's memory is reused at once, so its streams need a SendGuard.
    kLibrary,  // The same. It also leaves the application's signals, and most pipe memory, alone.
  };

  // Makes the streams of this process use one for each thread, and ignores SIGPIPE, which splice(2)
  // cannot suppress. Call it before other threads start. `owner` is not kLibrary.
  static void enable_for_process(Owner owner = Owner::kServer);
  // Returns the sender of the calling thread, or null unless it is enabled.
  static PageSender* find_for_thread();
  // False for a socket with BBR, whose pacing timers then cost more than the copy.
  static bool is_suitable(int socket);

  explicit PageSender(Owner owner = Owner::kServer) : owner_(owner) {}
  PageSender(const PageSender&) = delete;
  PageSender& operator=(const PageSender&) = delete;
  ~PageSender();

  // As sendmsg() on a non-blocking socket, with the contract of Stream::write_borrowed(). Returns
  // nothing, and has sent nothing, if a copy is cheaper or the kernel refuses vmsplice(2).
  // `guard` belongs to `socket`.
  std::optional<ssize_t> try_send(int socket, std::span<const std::string_view> sources,
                                  const SourceSet& borrowed, SendGuard& guard);

 private:
  std::optional<ssize_t> send_pages(int socket, std::span<const std::string_view> sources,
                                    const SourceSet& borrowed, SendGuard* guard);
  bool open_pipe();
  // Returns memory that is written only once, or null.
  char* allocate_immutable(size_t size);
  std::optional<ssize_t> splice_vectors(int socket, std::span<iovec> vectors);

  Owner owner_;
  // The pipe is empty between calls.
  FileDescriptor read_end_;
  FileDescriptor write_end_;
  char* arena_ = nullptr;
  size_t arena_used_size_ = 0;
  bool is_refused_ = false;
};

}  // namespace ldfs
