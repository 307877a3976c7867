#include "preload/attachment.h"

#include <sys/mman.h>

#include <bit>
#include <cerrno>
#include <cstring>

#include "common/file_descriptor.h"
#include "common/thread_cancellation.h"
#include "preload/mount_lookup.h"

namespace ldfs::preload {
namespace {

// Also has an entry, without a region, for each device that is not an ldfs mount.
using AttachmentTable = std::array<Attachment, 128>;

std::atomic<AttachmentTable*> process_table = nullptr;

// The kernel zeroes the table in a child, however it was forked, so the child attaches for itself.
AttachmentTable* get_table() {
  AttachmentTable* table = process_table;
  if (table) return table;
  constexpr size_t kSize = sizeof(AttachmentTable);
  void* memory = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return nullptr;
  if (madvise(memory, kSize, MADV_WIPEONFORK) != 0 ||
      !process_table.compare_exchange_strong(table, static_cast<AttachmentTable*>(memory))) {
    munmap(memory, kSize);
  }
  return process_table;
}

FileDescriptor receive_region(const Endpoint& endpoint, RegionToken& token) {
  const FileDescriptor connection(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  const auto* address = reinterpret_cast<const sockaddr*>(&endpoint.address);
  if (TEMP_FAILURE_RETRY(connect(connection.get(), address, sizeof(sockaddr_un))) != 0) return {};
  AttachMessage message(token);
  const ssize_t size =
      TEMP_FAILURE_RETRY(recvmsg(connection.get(), message.get_header(), MSG_CMSG_CLOEXEC));
  const cmsghdr* control = CMSG_FIRSTHDR(message.get_header());
  if (size != sizeof(token) || !control) return {};
  int descriptor = -1;
  std::memcpy(&descriptor, CMSG_DATA(control), sizeof(descriptor));
  return FileDescriptor(descriptor);
}

char* attach_to_mount(const Endpoint& endpoint, RegionToken& token) {
  const ThreadCancellationGuard guard;
  if (endpoint.protocol_id != kProtocolId) return nullptr;
  const FileDescriptor memory = receive_region(endpoint, token);
  void* region = mmap(nullptr, kRegionSize, PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  if (region == MAP_FAILED) return nullptr;
  madvise(region, kRegionSize, MADV_DONTFORK);
  madvise(region, kRegionSize, MADV_DONTDUMP);
  return static_cast<char*>(region);
}

}  // namespace

Attachment* Attachment::find_or_create(int descriptor, uint32_t device) {
  AttachmentTable* table = get_table();
  if (!table) return nullptr;
  for (Attachment& entry : *table) {
    uint32_t unused = 0;
    if (entry.device_ == unused && entry.device_.compare_exchange_strong(unused, device)) {
      Endpoint endpoint;
      if (ioctl(descriptor, kGetEndpoint, &endpoint) == 0) {
        entry.region_ = attach_to_mount(endpoint, entry.token_);
      } else {
        entry.is_other_file_system_ = errno == ENOTTY || !is_mount_descriptor(descriptor);
      }
    }
    if (entry.device_ == device) return entry.is_other_file_system_ ? nullptr : &entry;
  }
  return nullptr;
}

std::optional<uint32_t> Attachment::acquire_slot() {
  if (!region_) return std::nullopt;
  for (uint32_t mask = busy_slot_mask_;;) {
    const uint32_t index = std::countr_one(mask);
    if (index >= kSlotCount) return std::nullopt;
    if (busy_slot_mask_.compare_exchange_weak(mask, mask | 1U << index)) return index;
  }
}

void Attachment::release_slot(uint32_t index) { busy_slot_mask_ &= ~(1U << index); }

}  // namespace ldfs::preload
