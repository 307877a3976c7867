#include "ordering/resend_reservations.h"

#include <algorithm>

namespace ldfs {
namespace {

// Also bounds the time of a search for overlaps.
constexpr size_t kMaxUsedBytes = 2 * kMiB;
constexpr size_t kEntryBytes = 256;

size_t count_entry_bytes(const FileRange& target) {
  return kEntryBytes + target.range_table.size();
}

}  // namespace

template <typename Predicate>
void ResendReservations::remove_if(Predicate predicate) {
  entries_.remove_if([&](const Entry& entry) {
    if (!predicate(entry)) return false;
    used_bytes_ -= count_entry_bytes(entry.target);
    return true;
  });
}

bool ResendReservations::try_reserve(uint64_t connection_id, const WriteId& write_id,
                                     FileRange target, TimePoint now, TimePoint start_time) {
  remove_expired(now);
  const auto prevents_reservation = [&](const Entry& entry) {
    return entry.write_id == write_id ? entry.has_delayed_write : entry.target.overlaps(target);
  };
  if (used_bytes_ >= kMaxUsedBytes || std::ranges::any_of(entries_, prevents_reservation)) {
    return false;
  }
  target.copy_range_table();
  used_bytes_ += count_entry_bytes(target);
  entries_.push_back(
      {connection_id, write_id, std::move(target), now + kResendReservationLifetime, start_time});
  return true;
}

TimePoint ResendReservations::get_start_time(const WriteId& write_id) const {
  TimePoint start_time = TimePoint::max();
  for (const Entry& entry : entries_) {
    if (entry.write_id == write_id) start_time = std::min(start_time, entry.start_time);
  }
  return start_time;
}

bool ResendReservations::admit_append(const WriteId& write_id, const FileRange& target,
                                      TimePoint now) {
  remove_expired(now);
  bool is_admitted = true;
  for (Entry& entry : entries_) {
    if (entry.write_id == write_id || !entry.target.overlaps(target)) continue;
    entry.has_delayed_write = true;
    is_admitted = false;
  }
  return is_admitted;
}

void ResendReservations::remove_write(const WriteId& write_id) {
  remove_if([&](const Entry& entry) { return entry.write_id == write_id; });
}

void ResendReservations::remove_connection(uint64_t connection_id) {
  remove_if([&](const Entry& entry) { return entry.connection_id == connection_id; });
}

void ResendReservations::remove_expired(TimePoint now) {
  remove_if([&](const Entry& entry) { return entry.expiry_time <= now; });
}

}  // namespace ldfs
