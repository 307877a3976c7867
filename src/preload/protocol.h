// The interface between libldfs_preload.so and the mount process.
//
// A process attaches once to each mount: it agrees on a version with kNegotiate, and shares a
// memory region with kAttach. If the mount may not open the process's descriptors, the process
// receives a region from the socket of kGetEndpoint instead, which only the mount's network
// namespace reaches.
//
// Each call then runs in the queue of one slot of the region, with kRunQueue ioctls on the
// application's own descriptor. So the kernel resolves the descriptor and enforces its access mode,
// and neither side tracks descriptors.
//
// The argument of an ioctl can gain fields at its end, for which 0 means the former behaviour. The
// mount ignores the size in a command: it takes missing fields for 0, and answers unknown ones with
// 0. A field or command that the other side must not ignore needs a new version.
#pragma once

#include <linux/futex.h>
#include <pthread.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bitset>
#include <cstddef>
#include <cstdint>

namespace ldfs::preload {

struct VersionRange {
  uint32_t min_version = 0;
  uint32_t max_version = 0;
};

// Release 0.4.0 has version 4, and lacks kNegotiate. Release 0.5.0 has 5, and lacks kRunQueue.
inline constexpr VersionRange kSupportedVersions{6, 6};

// Returns the highest version in both ranges, or 0.
constexpr uint32_t select_version(VersionRange first, VersionRange second) {
  const uint32_t version = std::min(first.max_version, second.max_version);
  return version >= std::max(first.min_version, second.min_version) ? version : 0;
}

// The library's as input, and the mount's as output.
struct Greeting {
  VersionRange versions;
  std::array<char, 32> release{};  // Such as "0.5.0", with a final zero byte.
};

// Returns the result of select_version().
inline constexpr unsigned kNegotiate = _IOWR(0xd7, 0x72, Greeting);

// Its bytes spell "ldfspre5". A library before version 6 finds the mismatch, and uses the kernel.
inline constexpr uint64_t kProtocolId = 0x356572707366646c;

// A region has one slot for each concurrent call. Only the pages that are used take memory.
inline constexpr size_t kSlotCount = 32;
// A queue has room for this many bytes of data, and for their tables.
inline constexpr size_t kSlotSize = size_t{8} << 20U;
inline constexpr size_t kQueueCapacity = kSlotSize + (size_t{64} * 1024);
// In a slot, the queue's pages precede its QueueControl, and memory for the library's own use.
inline constexpr size_t kControlSize = size_t{12} * 1024;
inline constexpr size_t kSlotStride = size_t{12} << 20U;
inline constexpr size_t kScratchSize = kSlotStride - kQueueCapacity - kControlSize;
inline constexpr size_t kRegionSize = kSlotStride * kSlotCount;

// Random and secret, since it gives access to a region.
using RegionToken = std::array<uint64_t, 2>;

// `descriptor` is a memfd of kRegionSize bytes with F_SEAL_SHRINK, which starts with `token`.
struct RegionOffer {
  RegionToken token{};
  int64_t descriptor = -1;
};

// The mount opens the caller's descriptor through /proc, which no namespace of the caller hides.
inline constexpr unsigned kAttach = _IOW(0xd7, 0x73, RegionOffer);

struct Endpoint {
  uint64_t protocol_id = 0;
  sockaddr_un address{};  // Of a SOCK_SEQPACKET socket. The whole struct is the name.
};

enum class Operation : uint32_t { kRead, kWrite };  // NOLINT(performance-enum-size): no padding.

struct ListRange {
  uint64_t offset = 0;
  uint64_t length = 0;
};

inline constexpr unsigned kGetEndpoint = _IOR(0xd7, 0x6c, Endpoint);

// Of the running transfers of a queue. It bounds the time for which a step occupies the mount.
inline constexpr size_t kMaxQueuedRanges = 65'536;
inline constexpr size_t kMaxQueuedTransfers = 256;
using TransferSet = std::bitset<kMaxQueuedTransfers>;

struct QueuedRange {
  uint64_t offset = 0;
  uint32_t length = 0;    // Not 0.
  uint32_t checksum = 0;  // The CRC32C of the bytes of a write. The servers verify it.
};

// A transfer: at `position` in the slot, a table of QueuedRange, and then their bytes.
struct Submission {
  uint32_t position = 0;
  uint32_t range_count = 0;
  uint32_t has_checksums = 0;
  // The mount ignores these two.
  uint32_t page_count = 0;
  uint32_t destination_count = 0;
};

// The fields of FileLayout that map offsets to groups. They never change for an inode.
struct QueueLayout {
  uint64_t inode = 0;
  uint32_t stripe_size = 0;
  uint32_t group_count = 0;
};

struct QueueControl {
  // Robust. A thread holds it while it can die with transfers running.
  pthread_mutex_t owner_mutex;
  std::atomic<uint64_t> owner_number;  // It changes before each locking of that mutex.
  // Has bit N - 1 if the library has blocked signal N for this call, so that the kernel does not
  // report it to the mount.
  uint64_t deferred_signals;
  // The mount sets these two: the end of the last append, and the layout of the last step's file.
  uint64_t appended_end_offset;
  QueueLayout layout;
  std::array<Submission, kMaxQueuedTransfers> submissions;
  // Of a completed read: the bytes below it have been read, and the others are past the end of the
  // file.
  std::array<uint64_t, kMaxQueuedTransfers> read_end_offsets;
  bool has_requested_huge_pages;  // For the library's own use.

  // The kernel clears the owner of a robust mutex before anyone can observe that the thread is
  // dead.
  bool has_owner() {
    return (std::atomic_ref(owner_mutex.__data.__lock).load() & FUTEX_TID_MASK) != 0;
  }
};
static_assert(sizeof(QueueControl) <= kControlSize);

inline QueueControl& get_queue_control(char* slot) {
  return *reinterpret_cast<QueueControl*>(slot + kQueueCapacity);
}

inline char* get_scratch(char* slot) { return slot + kQueueCapacity + kControlSize; }

enum class CallKind : uint8_t {
  kSingle,      // One transfer.
  kSequential,  // One transfer in each step. Their ranges may overlap.
  kConcurrent,  // Disjoint transfers that keep running between the steps, under `owner_mutex`.
};

// All transfers of a write count from the step that `starts_call`. Each has its own timeout.
struct QueueStep {
  RegionToken token{};
  uint64_t inode = 0;  // Of the descriptor at the start of the call.
  Operation operation{};
  uint8_t slot_index = 0;
  CallKind kind{};
  uint8_t is_append = 0;  // The offsets of the write are unused.
  uint8_t starts_call = 0;
  TransferSet submitted;
  // These two are for kConcurrent.
  uint32_t min_completion_count = 0;
  uint32_t is_last_submission = 0;  // No later step of the call submits a transfer.
};

struct QueueProgress {
  TransferSet completed;     // Since the last step.
  int64_t error_number = 0;  // If it is not 0, the call has failed, and no transfer is running.
};

struct QueueMessage {
  QueueStep step;          // Input.
  QueueProgress progress;  // Output.
};

// Starts transfers, and returns once `min_completion_count` or all of the slot's have completed.
// Fails with ENXIO if the token is unknown, and with EXDEV if the descriptor now has another inode.
// EINTR has cancelled all transfers.
inline constexpr unsigned kRunQueue = _IOWR(0xd7, 0x74, QueueMessage);

// A name under which the caller's other ranks open the same file; see fuse/open_grants.h.
struct OpenGrant {
  uint32_t stripe_size = 0;
  std::array<char, 508> name{};
};

inline constexpr unsigned kGetOpenGrant = _IOR(0xd7, 0x6e, OpenGrant);

// The kernel splits a long read into several requests, and returns a short count if a later one
// fails. This tells that from the end of the file, for the calling thread's last short read.
struct ReadFailure {
  uint64_t offset = 0;       // Of the request that failed.
  int64_t error_number = 0;  // 0 if the read reached the end of the file.
};

inline constexpr unsigned kGetReadFailure = _IOR(0xd7, 0x6a, ReadFailure);

// Returns 1, once, if the mount has refused the calling thread's last write through the kernel with
// EINTR because it could have been an append, and otherwise 0.
inline constexpr unsigned kTakeWriteRefusal = _IO(0xd7, 0x6b);

// The calling thread's next close of this description releases no fcntl lock.
inline constexpr unsigned kAnnounceDuplicateClose = _IO(0xd7, 0x6f);

// Precedes a write() through the kernel that does not append. A mount that cannot trace the caller
// learns from it where the call ends, and so keeps the pieces whole that the kernel splits.
struct WriteAnnouncement {
  uint64_t length = 0;
  std::array<char, 32> prefix{};  // The first bytes, which identify the call's first request.
  // Unless `token` is zero, the thread holds the `owner_mutex` of this slot during the call. The
  // mount then keeps writing between the call's requests.
  RegionToken token{};
  uint64_t slot_index = 0;
  uint64_t min_request_length = 0;  // A shorter request is not the call's first.
};

// Returns 1 if the mount may answer a request before its bytes are durable. A short count then
// needs kFinishWrite.
inline constexpr unsigned kAnnounceWrite = _IOW(0xd7, 0x70, WriteAnnouncement);

struct WriteResult {
  uint64_t lost_length = 0;  // The kernel's count and file offset are too large by this.
  int64_t error_number = 0;  // Of the write of those bytes, or 0 if it was cancelled.
};

inline constexpr unsigned kFinishWrite = _IOR(0xd7, 0x71, WriteResult);

// The message with which the mount process answers a connection to its socket.
class AttachMessage {
 public:
  explicit AttachMessage(RegionToken& token) : vector_{token.data(), sizeof(token)} {}
  AttachMessage(const AttachMessage&) = delete;
  AttachMessage& operator=(const AttachMessage&) = delete;

  msghdr* get_header() { return &header_; }

 private:
  iovec vector_;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control_{};
  msghdr header_{.msg_iov = &vector_,
                 .msg_iovlen = 1,
                 .msg_control = control_.data(),
                 .msg_controllen = sizeof(control_)};
};

}  // namespace ldfs::preload
