#include "manager/journal/stored_inode_limit.h"

#include "namespace/entries.h"

namespace ldfs {
namespace {

constexpr const char* kStoredInodeLimitKey = "Mstored";
// Further frames are merged, which only delays a rise of the limit.
constexpr size_t kMaxUnstoredFrameCount = 4096;

InodeId read_key_limit(const NamespaceReader& reader) {
  const auto record = read_record<NumberRecord>(reader, kStoredInodeLimitKey);
  return record.ok() ? record->value.number : 0;
}

}  // namespace

// Before the first frame, all inodes are from an earlier release, whose servers have their names.
StoredInodeLimit::StoredInodeLimit(const NamespaceOverlay& overlay, uint64_t end_offset)
    : overlay_(overlay),
      key_limit_(read_key_limit(overlay)),
      limit_(end_offset == 0 ? read_next_inode() : key_limit_) {}

// After a failed read, the limit stays too low, which is safe.
InodeId StoredInodeLimit::read_next_inode() const {
  return read_counters(overlay_).value_or(NamespaceCounters{}).next_inode;
}

WriteSet StoredInodeLimit::take_key_update() {
  WriteSet writes;
  if (std::exchange(key_limit_, limit_) != limit_) {
    writes[kStoredInodeLimitKey] = encode_record(NumberRecord{limit_});
  }
  return writes;
}

void StoredInodeLimit::add_frame(uint64_t end_offset) {
  const InodeId next_inode = read_next_inode();
  if (next_inode <= (unstored_frames_.empty() ? limit_ : unstored_frames_.back().next_inode))
    return;
  if (unstored_frames_.size() == kMaxUnstoredFrameCount) unstored_frames_.pop_back();
  unstored_frames_.push_back({end_offset, next_inode});
}

void StoredInodeLimit::set_stored_offset(uint64_t offset) {
  for (; !unstored_frames_.empty() && unstored_frames_.front().end_offset <= offset;
       unstored_frames_.pop_front()) {
    limit_ = unstored_frames_.front().next_inode;
  }
}

}  // namespace ldfs
