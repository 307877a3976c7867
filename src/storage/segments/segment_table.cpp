#include "storage/segments/segment_table.h"

#include <functional>

namespace ldfs::storage {

SegmentTable::SegmentTable(Clock& clock, SegmentFiles& files, const SpaceLimits& limits,
                           uint64_t capacity_bytes, Callback on_change)
    : files_(files),
      limits_(limits),
      capacity_bytes_(capacity_bytes),
      report_change_(clock, std::move(on_change)) {}

template <typename Operation>
void SegmentTable::update_totals(SegmentId id, const Segment& segment, Operation operation) {
  const auto update = [&](uint64_t& total, uint64_t value) { total = operation(total, value); };
  const SegmentKind kind = get_segment_kind(id);
  update(totals_.file_bytes, segment.size);
  if (kind == SegmentKind::kLog) update(totals_.unwritten_log_bytes, segment.get_remaining_bytes());
  if (segment.is_unreferenced()) {
    update(totals_.unreferenced_count, 1);
    update(totals_.unreferenced_bytes, segment.size);
  }
  if (kind == SegmentKind::kIndex) {
    update(totals_.used_bytes, segment.live_bytes);
    if (segment.is_sealed) {
      update(totals_.index_garbage_bytes, subtract_saturating(segment.size, segment.live_bytes));
    }
  } else if (segment.live_bytes > 0 || segment.write_pin_count > 0) {
    update(totals_.used_bytes, segment.written_bytes);
  }
  const uint64_t garbage_bytes = subtract_saturating(segment.size, segment.live_bytes);
  if (kind != SegmentKind::kIndex && segment.is_sealed && segment.write_pin_count == 0 &&
      garbage_bytes >= segment.get_min_reclaimable_bytes()) {
    update(totals_.reclaimable_bytes, garbage_bytes);
  }
}

template <typename Modifier>
void SegmentTable::modify_segment(SegmentId id, Modifier modify) {
  const auto found = segments_.find(id);
  if (found == segments_.end()) {
    if (id != 0) has_dangling_reference_ = true;
    return;
  }
  update_totals(id, found->second, std::minus());
  modify(found->second);
  update_totals(id, found->second, std::plus());
  report_change_.schedule();
}

SegmentId SegmentTable::allocate_segment(SegmentKind kind, RetainedSpares spares) {
  const SegmentId id = files_.create_segment(kind, spares);
  segments_.try_emplace(id);
  modify_segment(id, [&](Segment& segment) { segment.size = limits_.segment_bytes; });
  return id;
}

void SegmentTable::restore_segment(SegmentId id, uint64_t size, uint64_t written_bytes,
                                   bool is_damaged) {
  segments_.try_emplace(id);
  modify_segment(id, [&](Segment& segment) {
    segment.size = size;
    segment.written_bytes = written_bytes;
    segment.is_damaged = is_damaged;
    segment.has_released_bytes = true;
  });
  seal_segment(id);
}

void SegmentTable::advance_segment(SegmentId id, uint64_t size) {
  LDFS_CHECK(size <= get_segment(id).size - get_segment(id).written_bytes, "size={}", size);
  modify_segment(id, [&](Segment& segment) { segment.written_bytes += size; });
  if (get_segment(id).get_remaining_bytes() == 0) seal_segment(id);
}

void SegmentTable::seal_segment(SegmentId id) {
  modify_segment(id, [](Segment& segment) { segment.is_sealed = true; });
  ++change_count_;
}

void SegmentTable::mark_damaged(SegmentId id) {
  modify_segment(id, [](Segment& segment) { segment.is_damaged = true; });
  seal_segment(id);
}

bool SegmentTable::try_unseal_segment(SegmentId id) {
  if (!contains(id)) return false;
  const Segment& stored = get_segment(id);
  if (!stored.is_sealed || stored.is_damaged || stored.written_bytes >= stored.size ||
      stored.size > limits_.segment_bytes)
    return false;
  modify_segment(id, [](Segment& segment) { segment.is_sealed = false; });
  return true;
}

void SegmentTable::add_live_bytes(SegmentId id, uint64_t size) {
  modify_segment(id, [&](Segment& segment) { segment.live_bytes += size; });
}

void SegmentTable::remove_live_bytes(SegmentId id, uint64_t size) {
  modify_segment(id, [&](Segment& segment) {
    LDFS_CHECK(size <= segment.live_bytes, "size={} live_bytes={}", size, segment.live_bytes);
    segment.live_bytes -= size;
    segment.has_released_bytes = true;
  });
  ++change_count_;
}

void SegmentTable::add_write_pin(SegmentId id) {
  modify_segment(id, [](Segment& segment) { ++segment.write_pin_count; });
}

void SegmentTable::remove_write_pin(SegmentId id) {
  modify_segment(id, [](Segment& segment) { --segment.write_pin_count; });
  ++change_count_;
}

void SegmentTable::add_read_pin(SegmentId id) {
  modify_segment(id, [](Segment& segment) { ++segment.read_pin_count; });
}

void SegmentTable::remove_read_pin(SegmentId id) {
  modify_segment(id, [](Segment& segment) { --segment.read_pin_count; });
}

void SegmentTable::free_segment(SegmentId id) {
  const Segment segment = get_segment(id);
  LDFS_CHECK(segment.is_unreferenced(), "segment={}", id);
  update_totals(id, segment, std::minus());
  segments_.erase(id);
  files_.recycle_segment(id, segment.is_damaged ? 0 : segment.size);
  report_change_.schedule();
}

uint64_t SegmentTable::get_writable_bytes() const {
  return get_log_space(limits_.internal_reserve_bytes, limits_.segment_bytes);
}

uint64_t SegmentTable::get_max_writable_bytes() const {
  const uint64_t garbage_bytes = std::min(totals_.index_garbage_bytes, limits_.index_reserve_bytes);
  // The internal use of all stores lowers each one's share. A full store writes hardly any log, so
  // it needs little of the reserve for the index entries of the log.
  const uint64_t reserve_bytes =
      limits_.internal_reserve_bytes - (limits_.snapshot_interval_bytes / 8);
  // A store's share can be below a segment while the disk has several. The segment that such a
  // store frees is divided too, so it would never get its reserve back.
  const SpaceShare& share = files_.get_space_share();
  return std::max(get_log_space(reserve_bytes - garbage_bytes, limits_.segment_bytes),
                  get_log_space(reserve_bytes - share.divide_bytes(garbage_bytes),
                                share.divide_bytes(limits_.segment_bytes)));
}

uint64_t SegmentTable::get_log_space(uint64_t reserve_bytes, uint64_t segment_cost) const {
  if (files_.is_blocked()) return 0;
  const uint64_t unallocated_bytes =
      subtract_saturating(get_usable_bytes(), totals_.file_bytes + reserve_bytes);
  return (unallocated_bytes / segment_cost * limits_.segment_bytes) + totals_.unwritten_log_bytes;
}

uint64_t SegmentTable::get_available_bytes() const {
  return subtract_saturating(get_writable_bytes(), limits_.log_reserve_bytes);
}

uint64_t SegmentTable::get_system_bytes() const {
  return subtract_saturating(get_writable_bytes(), limits_.log_reserve_bytes / 2);
}

bool SegmentTable::can_allocate_log_segment(bool has_waiting_record) const {
  return (has_waiting_record ? get_max_writable_bytes() : get_writable_bytes()) >
         totals_.unwritten_log_bytes;
}

uint64_t SegmentTable::get_usable_bytes() const {
  const SpaceShare& share = files_.get_space_share();
  uint64_t limit_bytes = get_file_bytes() + files_.get_file_system_free_bytes();
  if (capacity_bytes_ != 0) {
    limit_bytes =
        std::min(limit_bytes, subtract_saturating(capacity_bytes_, share.get_other_file_bytes()));
  }
  const uint64_t own_bytes = std::min(limit_bytes, get_file_bytes());
  return own_bytes + share.divide_bytes(limit_bytes - own_bytes);
}

bool SegmentTable::is_shared_space_low() const {
  return files_.get_space_share().has_other_stores() &&
         get_usable_bytes() < get_file_bytes() + limits_.internal_reserve_bytes +
                                  limits_.log_reserve_bytes + limits_.low_space_bytes;
}

void SegmentTable::publish_space(bool is_reclaiming) const {
  files_.get_space_share().publish_state(
      get_file_bytes(), files_.has_surplus_files() || (is_reclaiming && is_shared_space_low()));
}

}  // namespace ldfs::storage
