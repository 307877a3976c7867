#include "preload/attachment.h"

#include <sys/mman.h>

#include <bit>

#include "preload/shared_region.h"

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

}  // namespace

Attachment* Attachment::find_or_create(int descriptor, uint32_t device) {
  AttachmentTable* table = get_table();
  if (!table) return nullptr;
  for (Attachment& entry : *table) {
    uint32_t unused = 0;
    if (entry.device_ == unused && entry.device_.compare_exchange_strong(unused, device)) {
      const std::optional<char*> region = attach_to_mount(descriptor, entry.token_);
      entry.is_other_file_system_ = !region;
      entry.region_ = region.value_or(nullptr);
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
