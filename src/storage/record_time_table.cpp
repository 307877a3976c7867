#include "storage/record_time_table.h"

#include <algorithm>

#include "storage/packed_rows.h"

namespace ldfs::storage {
namespace {

constexpr size_t kMinGroupEntries = 8;
constexpr size_t kMaxGroupEntries = 256;
// The first pass of reduce_entries() merges entries that lie within this fraction of their age.
constexpr double kMinResolution = 1.0 / 256;
constexpr Duration kMinIdleTime = 4s;
// No sum of a few such times overflows, whatever the disk holds.
constexpr Duration kMaxTime{int64_t{1} << 60};

Duration clamp_time(Duration time) { return std::clamp(time, -kMaxTime, kMaxTime); }

uint64_t pack_time(Duration time) {
  return static_cast<uint64_t>(std::chrono::ceil<std::chrono::microseconds>(time).count());
}

Duration unpack_time(uint64_t value) {
  constexpr int64_t kMaxCount = kMaxTime / 1us;
  return std::clamp(static_cast<int64_t>(value), -kMaxCount, kMaxCount) * 1us;
}

}  // namespace

RecordTimeTable::RecordTimeTable(const Clock& clock, ClockId clock_id, size_t max_entry_count,
                                 const StoreSnapshot& snapshot)
    : clock_(clock),
      clock_id_(clock_id),
      max_entry_count_(max_entry_count),
      snapshot_time_(clock.now()) {
  TimePoint local_time = snapshot_time_;
  if (!snapshot.clocks.empty() && snapshot.clocks.front().clock_id == clock_id)
    local_time = std::min(local_time, TimePoint(clamp_time(snapshot.clocks.front().time)));
  for (const auto& [id, time] : snapshot.clocks) raise_link(id, {clamp_time(time), local_time});
  for (const PackedRecordTimes& packed : snapshot.record_times) {
    unpack_rows<5>(packed.rows, [&](const Row<5>& row) {
      const auto [epoch, index, id, start_time, receive_time] = row;
      add_record(packed.group, {static_cast<Epoch>(epoch), index},
                 {id, unpack_time(start_time), unpack_time(receive_time)});
    });
  }
}

void RecordTimeTable::add_record(GroupId group, Version version, const MeasuredTimes& times) {
  if (times.clock_id == 0) return;
  std::vector<Entry>& entries = groups_[group];
  while (!entries.empty() && entries.back().version >= version) entries.pop_back();
  const Duration receive_time = clamp_time(times.receive_time);
  entries.push_back({version, {times.clock_id, clamp_time(times.start_time), receive_time}});
  if (times.clock_id != clock_id_) raise_link(times.clock_id, {receive_time, clock_.now()});
}

// A backfill, or an earlier format, leaves records without times.
void RecordTimeTable::add_closed_epochs(GroupId group, Epoch epoch) {
  if (epoch == 0) return;
  const Version version{epoch - 1, std::numeric_limits<int64_t>::max()};
  const auto found = groups_.find(group);
  if (found != groups_.end() && found->second.back().version >= version) return;
  add_record(group, version, make_bound(clock_.now()));
}

// The start follows the receipt, also after both have been rounded for a snapshot.
MeasuredTimes RecordTimeTable::make_bound(TimePoint time) const {
  return {clock_id_, time.time_since_epoch() + 1us, time.time_since_epoch()};
}

// A record's own entry stays, unless a later record is known to precede it.
void RecordTimeTable::add_bounds(GroupId group, const std::vector<StoredTimes>& bounds) {
  if (clock_id_ == 0 || bounds.empty()) return;
  std::vector<Entry>& entries = groups_[group];
  for (const StoredTimes& bound : bounds)
    entries.push_back({bound.version, make_bound(bound.max_receive_time)});
  const auto get_key = [this](const Entry& entry) {
    const bool is_exact = entry.times.start_time <= entry.times.receive_time;
    return std::tuple(entry.version, is_exact, TimePoint() - get_receive_time(entry));
  };
  std::ranges::sort(entries, std::greater(), get_key);
  std::vector<Entry> merged;
  for (const Entry& entry : entries) {
    if (merged.empty() || (entry.version < merged.back().version &&
                           get_receive_time(entry) <= get_receive_time(merged.back()))) {
      merged.push_back(entry);
    }
  }
  entries.assign(merged.rbegin(), merged.rend());
}

std::vector<StoredTimes> RecordTimeTable::list_times(GroupId group) const {
  std::vector<StoredTimes> result;
  const auto found = groups_.find(group);
  if (found == groups_.end()) return result;
  const TimePoint now = clock_.now();
  for (const auto& [version, times] : found->second) {
    result.push_back({version, times, std::min(now, convert_time(times.clock_id, times.start_time)),
                      std::min(now, convert_time(times.clock_id, times.receive_time))});
  }
  return result;
}

bool RecordTimeTable::record_clock_reading(ClockId clock_id, Duration time) {
  return links_.contains(clock_id) && raise_link(clock_id, {clamp_time(time), clock_.now()});
}

bool RecordTimeTable::raise_link(ClockId clock_id, ClockLink link) {
  if (clock_id == clock_id_) return false;
  const auto [position, is_new] = links_.try_emplace(clock_id, link);
  if (!is_new && position->second.get_min_time(link.local_time) >= link.time) return false;
  position->second = link;
  return true;
}

TimePoint RecordTimeTable::convert_time(ClockId clock_id, Duration time) const {
  if (clock_id == clock_id_) return TimePoint(time);
  const ClockLink& link = links_.at(clock_id);
  return link.local_time - subtract_drift(link.time - time);
}

bool RecordTimeTable::needs_snapshot() const {
  return !groups_.empty() && clock_.now() - snapshot_time_ > std::max(snapshot_age_, kMinIdleTime);
}

// An entry is dropped only between close neighbors, so repeated reductions add no error.
void RecordTimeTable::reduce_entries(std::vector<Entry>& entries, size_t max_count,
                                     TimePoint now) const {
  for (double resolution = kMinResolution; entries.size() > max_count; resolution *= 2) {
    size_t count = 1;
    for (size_t index = 1; index + 1 < entries.size(); ++index) {
      const TimePoint next_time = get_receive_time(entries[index + 1]);
      if (next_time - get_receive_time(entries[count - 1]) >
          std::max<Duration>(now - next_time, 1ms) * resolution) {
        entries[count++] = entries[index];
      }
    }
    entries[count++] = entries.back();
    entries.resize(count);
  }
  entries.shrink_to_fit();
}

void RecordTimeTable::take_snapshot(StoreSnapshot& snapshot) {
  snapshot_time_ = clock_.now();
  snapshot_age_ = kMaxTime;
  const size_t max_count = std::clamp(max_entry_count_ / std::max<size_t>(groups_.size(), 1),
                                      kMinGroupEntries, kMaxGroupEntries);
  std::map<ClockId, ClockLink> used_links;
  for (auto& [group, entries] : groups_) {
    reduce_entries(entries, max_count, snapshot_time_);
    RowPacker<5> packer;
    for (const auto& [version, times] : entries) {
      packer.add_row({version.epoch, version.index, times.clock_id, pack_time(times.start_time),
                      pack_time(times.receive_time)});
      if (times.clock_id != clock_id_)
        used_links.try_emplace(times.clock_id, links_.at(times.clock_id));
    }
    snapshot.record_times.push_back({group, packer.get_bytes()});
    const MeasuredTimes& newest = entries.back().times;
    snapshot_age_ = std::min(snapshot_age_,
                             snapshot_time_ - convert_time(newest.clock_id, newest.receive_time));
  }
  links_ = std::move(used_links);
  snapshot.clocks = {{clock_id_, snapshot_time_.time_since_epoch()}};
  for (const auto& [clock_id, link] : links_)
    snapshot.clocks.push_back({clock_id, link.get_min_time(snapshot_time_)});
}

}  // namespace ldfs::storage
