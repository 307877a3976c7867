#include "fuse/compatibility/cached_size.h"

#include <algorithm>

#include "preload/kernel_io.h"

namespace ldfs {
namespace {

using preload::kMinSentinel;

// FIONREAD returns the low 32 bits of the cached size minus the file offset. Below 1 GiB these make
// it negative, on which libstdc++ uses fstat.
constexpr uint32_t kWriterSentinelBits = 0xc0000000;
// Each change of those bits can add 4 GiB.
constexpr uint64_t kMaxAlignedSentinel = kMinSentinel / 4 * 7;

}  // namespace

void FileUse::add_handle(uint64_t handle, HandleUse use) {
  is_readable_ |= use.can_read;
  if (!use.can_write) return;
  is_writable_ = true;
  // Under RLIMIT_FSIZE, the kernel would answer an append at the sentinel with SIGXFSZ.
  is_exact_size_required_ |= use.has_size_limit;
  writing_handles_.insert(handle);
  if (use.appends) appending_handles_.insert(handle);
}

bool FileUse::remove_handle(uint64_t handle) {
  writing_handles_.erase(handle);
  if (appending_handles_.erase(handle) == 0) return false;
  is_writable_ = has_writer();
  return true;
}

bool FileUse::should_use_sentinel(uint64_t file_size) const {
  return (is_writable_ || is_sentinel_requested_) && !needs_exact_size() &&
         file_size < kMinSentinel;
}

uint64_t CachedSize::make_first_sentinel(uint64_t random_value) {
  return ((kMinSentinel + (random_value % (kMinSentinel / 2))) >> 32U << 32U) | kWriterSentinelBits;
}

WriteKind CachedSize::classify_write(uint64_t offset) const {
  if (offset == sentinel_) return WriteKind::kAppend;
  if (is_sentinel(offset)) return WriteKind::kInvalid;
  return append_offsets_.contains(offset) ? WriteKind::kUnknown : WriteKind::kPositional;
}

bool CachedSize::needs_adjustment(const FileUse& use) const {
  if (use.needs_exact_size()) return may_be_sentinel_ || is_too_large_;
  if (!use.should_use_sentinel(file_size_)) return is_too_large_ && use.is_readable();
  return !is_raised() || !is_sentinel_aligned(use);
}

uint32_t CachedSize::get_misalignment(const FileUse& use) const {
  if (sentinel_ >= kMaxAlignedSentinel) return 0;
  if (!use.is_writable()) return file_size_ - sentinel_;
  return has_reader_sentinel_ ? kWriterSentinelBits - sentinel_ : 0;
}

uint64_t CachedSize::align_sentinel(const FileUse& use) {
  sentinel_ += get_misalignment(use);
  has_reader_sentinel_ = !use.is_writable();
  may_be_sentinel_ = true;
  return sentinel_;
}

uint64_t CachedSize::advance_sentinel(const FileUse& use) {
  ++sentinel_;
  return align_sentinel(use);
}

uint64_t CachedSize::choose_changed_size(uint64_t size, const FileUse& use) {
  file_size_ = size;
  may_be_sentinel_ = false;
  is_too_large_ = false;
  record_end_of_writes();
  append_offsets_ = {};
  return use.should_use_sentinel(size) ? align_sentinel(use) : size;
}

void CachedSize::record_reply(uint64_t size) {
  ++reply_count_;
  if (size == sentinel_) {
    min_size_ = size;
    append_offsets_.assign(size);
    may_be_sentinel_ = true;
    return;
  }
  if (reply_count_ == 1) file_size_ = size;
  min_size_ = std::min(min_size_, size);
  append_offsets_.add(size, std::max(size, max_raised_size_));
}

void CachedSize::record_write(uint64_t end, uint64_t length) {
  if (end - length == sentinel_) {
    sentinel_ = end;
    may_be_sentinel_ = true;
  }
  record_extension(end);
}

void CachedSize::record_extension(uint64_t end) {
  // `min_size_` stays, because the kernel raises the size only when the caller's thread runs again.
  record_raise_under_lock(end);
  record_possible_extension(end);
}

void CachedSize::record_possible_extension(uint64_t end) {
  if (may_append_below(end)) append_offsets_.add(end, end);
  if (end != sentinel_) max_raised_size_ = std::max(max_raised_size_, end);
}

void CachedSize::record_end_of_writes() {
  if (notification_count_ == 0) max_raised_size_ = 0;
}

uint64_t CachedSize::start_notification(uint64_t size) {
  record_possible_extension(size);
  ++notification_count_;
  return reply_count_;
}

void CachedSize::finish_notification(uint64_t size, uint64_t reply_count) {
  if (notification_count_ > 0) --notification_count_;
  // A reply in the meantime may have lowered the size again.
  if (reply_count == reply_count_) min_size_ = std::max(min_size_, size);
}

}  // namespace ldfs
