#include "fuse/negotiation.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <array>

#include "preload/kernel_io.h"

namespace ldfs {
namespace {

// The headers of Linux 4.18 lack this flag, and the last fields of the reply.
constexpr uint32_t kMaxPagesFlag = 1U << 22U;

// Among the flags left out, ASYNC_DIO would let the kernel cut asynchronous reads at its cached
// size, ASYNC_READ would hide which call reads a page, WRITEBACK_CACHE would rewrite pages,
// and DIRECT_IO_ALLOW_MMAP would admit writable shared mappings. POSIX_ACL would make the kernel
// check permissions, with a request for each component of a path.
constexpr uint32_t kFlags = FUSE_POSIX_LOCKS | FUSE_FLOCK_LOCKS | FUSE_PARALLEL_DIROPS |
                            FUSE_HANDLE_KILLPRIV | FUSE_BIG_WRITES | FUSE_AUTO_INVAL_DATA |
                            FUSE_DONT_MASK | kMaxPagesFlag;
constexpr uint32_t kMinorVersion = 31;

struct InitRequest {
  fuse_in_header header;
  uint32_t major, minor, max_readahead, flags;
};

struct InitReply {
  fuse_out_header header;
  uint32_t major, minor, max_readahead, flags;
  uint16_t max_background, congestion_threshold;
  uint32_t max_write, time_granularity;
  uint16_t max_pages, map_alignment;
  std::array<uint32_t, 8> unused;
};

}  // namespace

Status answer_init_request(int device, std::string_view request) {
  InitRequest offer{};
  request.copy(reinterpret_cast<char*>(&offer), sizeof(offer));
  const InitReply reply{.header = {sizeof(InitReply), 0, offer.header.unique},
                        .major = FUSE_KERNEL_VERSION,
                        .minor = kMinorVersion,
                        .max_readahead = offer.max_readahead,
                        .flags = offer.flags & kFlags,
                        .max_write = kMaxFuseWriteSize,
                        .max_pages = preload::kMaxRequestPages};
  return write(device, &reply, sizeof(reply)) < 0 ? make_system_error("write /dev/fuse")
                                                  : OkStatus();
}

}  // namespace ldfs
