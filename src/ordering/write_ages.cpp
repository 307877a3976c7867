#include "ordering/write_ages.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "common/file_register.h"
#include "ordering/conflict_rule.h"

namespace ldfs {
namespace {

constexpr size_t kMaxExactEntries = 1024;
constexpr size_t kMaxPieceStarts = 4096;
// A coarse entry is at most this wide, or this fraction of its age. A group that is busy for a day
// has about 4,000.
constexpr Duration kMinCoarseResolution = 2ms;
constexpr int kCoarseResolutionDivisor = 2 * kClockErrorDivisor;
constexpr size_t kCoarseMergeInterval = 256;
constexpr Duration kMinBoundResolution = 1ms;

Version get_next_version(Version version) { return {version.epoch, version.index + 1}; }

// Of the entries with equal keys, keeps the one with the earliest time.
void sort_unique(auto& entries, auto key, auto time) {
  std::ranges::sort(entries, {},
                    [&](const auto& entry) { return std::pair(entry.*key, entry.*time); });
  entries.erase(std::ranges::unique(entries, {}, key).begin(), entries.end());
}

// Returns the local times between which an event lies whose `age` another process has measured.
Interval<TimePoint> convert_age(Duration age, TimePoint now, Duration round_trip) {
  const Duration drift = age / kClockDriftDivisor;
  return {now - round_trip - age - drift, now - age + drift};
}

// Returns the version of the record before `version`, or an upper bound on it. Returns nothing if
// there is no such record.
std::optional<Version> find_previous_version(Version version, std::span<const Version> epoch_ends) {
  if (version.index > 1) return Version{version.epoch, version.index - 1};
  Epoch epoch = version.epoch;
  for (const Version& end : std::views::reverse(epoch_ends)) {
    if (end.epoch < version.epoch && end.index > 0) return end;
    epoch = std::min(epoch, end.epoch);
  }
  if (epoch <= 1) return std::nullopt;
  return Version{epoch - 1, std::numeric_limits<int64_t>::max()};
}

void merge_start_time(ConflictAges& ages, const ServerTime& time) {
  const auto found = std::ranges::find(ages.max_start_times, time.clock_id, &ServerTime::clock_id);
  if (found == ages.max_start_times.end()) {
    ages.max_start_times.push_back(time);
  } else {
    found->time = std::max(found->time, time.time);
  }
}

void merge_data_age(ConflictAges& ages, Duration age, Duration error) {
  const Duration max_age =
      ages.age ? std::min(*ages.age + ages.age_error, age + error) : age + error;
  ages.age = std::min(ages.age.value_or(age), age);
  ages.age_error = max_age - *ages.age;
}

void merge_data_age(ConflictAges& ages, Duration age, Duration error, ServerTime max_start_time) {
  merge_data_age(ages, age, error);
  merge_start_time(ages, max_start_time);
}

bool has_start_time(const StoredTimes& stored, Version version) {
  return stored.version == version && stored.measured.start_time <= stored.measured.receive_time;
}

// The time before a record's receipt was measured on other clocks.
Duration compute_start_drift(Duration call_age) { return call_age / kClockDriftDivisor; }

}  // namespace

void merge_age(std::optional<Duration>& age, Duration candidate) {
  age = std::min(age.value_or(candidate), candidate);
}

void merge_reported_ages(ConflictAges& ages, const ConflictAges& part, Interval<Duration> delay) {
  if (part.age) {
    const Duration error = part.age_error + (2 * *part.age / kClockDriftDivisor);
    merge_data_age(ages, subtract_drift(*part.age) + delay.begin, error + delay.end - delay.begin);
  }
  if (part.recovered_age)
    merge_age(ages.recovered_age, subtract_drift(*part.recovered_age) + delay.begin);
  for (const ServerTime& time : part.max_start_times) merge_start_time(ages, time);
}

void WriteAges::set_stored_times(std::vector<StoredTimes> times, TimePoint now) {
  LDFS_CHECK(std::ranges::is_sorted(times, {}, &StoredTimes::version));
  stored_times_ = std::move(times);
  std::vector<AgeBound> bounds;
  bounds.reserve(stored_times_.size());
  for (const StoredTimes& stored : stored_times_)
    bounds.push_back({get_next_version(stored.version), now - stored.max_receive_time});
  add_bounds(bounds, now);
}

const StoredTimes* WriteAges::find_stored_times(Version version) const {
  const auto found = std::ranges::lower_bound(stored_times_, version, {}, &StoredTimes::version);
  return found == stored_times_.end() ? nullptr : &*found;
}

void WriteAges::add_record(Version version, const WriteId& write_id, TimePoint start_time,
                           TimePoint now, const Extent& extent) {
  // The source of add_entries() may have been ahead of this process.
  if (!exact_entries_.empty() && version <= exact_entries_.back().version) return;
  const MeasuredTimes measured{clock_id_, start_time.time_since_epoch(), now.time_since_epoch()};
  exact_entries_.push_back(
      {version, write_id, start_time, now, 0s, measured, extent.inode, extent.range.begin});
  if (extent.kind == ExtentKind::kTombstone && !is_register_inode(extent.inode)) {
    std::erase_if(tombstone_entries_, [&](const ExactEntry& entry) {
      return entry.inode == extent.inode && entry.offset >= extent.range.begin;
    });
    tombstone_entries_.push_back(exact_entries_.back());
  }
  evict_entries(now);
}

void WriteAges::add_piece_starts(Version version, std::vector<PieceStart> pieces) {
  if (pieces.empty()) return;
  piece_count_ += pieces.size();
  const bool is_new = piece_starts_.emplace(version, std::move(pieces)).second;
  LDFS_CHECK(is_new, "version ({}, {}) is ordered twice", version.epoch, version.index);
  for (; piece_count_ > kMaxPieceStarts; piece_starts_.erase(piece_starts_.begin()))
    piece_count_ -= piece_starts_.begin()->second.size();
}

void WriteAges::evict_entries(TimePoint now) {
  if (tombstone_entries_.size() > kMaxExactEntries) {
    tombstone_entries_.erase(tombstone_entries_.begin(),
                             tombstone_entries_.end() - kMaxExactEntries / 2);
  }
  for (; exact_entries_.size() > kMaxExactEntries; exact_entries_.pop_front())
    add_coarse_entry(exact_entries_.front());
  if (coarse_entries_.size() >= merged_coarse_count_ + kCoarseMergeInterval)
    merge_coarse_entries(now);
}

void WriteAges::merge_coarse_entries(TimePoint now) {
  size_t last_index = 0;
  for (const CoarseEntry& entry : coarse_entries_ | std::views::drop(1)) {
    const CoarseEntry& last = coarse_entries_[last_index];
    const CoarseEntry merged{std::min(last.first, entry.first), entry.last,
                             std::min(last.first_receive_time, entry.first_receive_time),
                             entry.last_receive_time, entry.last_measured_time};
    const bool is_narrow = merged.last_receive_time - merged.first_receive_time <=
                           (now - entry.last_receive_time) / kCoarseResolutionDivisor;
    if (!is_narrow) ++last_index;
    coarse_entries_[last_index] = is_narrow ? merged : entry;
  }
  merged_coarse_count_ = last_index + 1;
  coarse_entries_.resize(merged_coarse_count_);
}

std::optional<RecordAge> WriteAges::find_record_age(Version version, TimePoint now) const {
  const ExactEntry* entry = find_exact_entry(version);
  if (entry == nullptr) return std::nullopt;
  return RecordAge{version,
                   entry->write_id,
                   now - entry->start_time,
                   now - entry->receive_time,
                   entry->error,
                   entry->measured,
                   entry->inode};
}

FetchAgesReply WriteAges::list_entries(TimePoint now) const {
  FetchAgesReply reply;
  const auto make_age = [now](const ExactEntry& entry) {
    return RecordAge{entry.version,
                     entry.write_id,
                     now - entry.start_time,
                     now - entry.receive_time,
                     entry.error,
                     entry.measured,
                     entry.inode};
  };
  std::ranges::transform(exact_entries_, std::back_inserter(reply.records), make_age);
  std::ranges::transform(tombstone_entries_, std::back_inserter(reply.tombstones), make_age);
  for (const auto& [first, last, first_time, last_time, measured_time] : coarse_entries_)
    reply.ranges.push_back({first, last, now - first_time, now - last_time, measured_time});
  return reply;
}

void WriteAges::add_entries(const FetchAgesReply& entries, TimePoint now, Duration round_trip) {
  const auto convert = [&](Duration age) { return convert_age(age, now, round_trip); };
  const auto make_entry = [&](const RecordAge& age) {
    const auto [min_start_time, start_time] = convert(age.call_age);
    return ExactEntry{age.version,
                      age.write_id,
                      start_time,
                      convert(age.receive_age).end,
                      age.error + (start_time - min_start_time),
                      age.measured,
                      age.inode};
  };
  std::ranges::transform(entries.records, std::back_inserter(exact_entries_), make_entry);
  std::ranges::transform(entries.tombstones, std::back_inserter(tombstone_entries_), make_entry);
  for (const auto& [first, last, first_age, last_age, measured_time] : entries.ranges)
    coarse_entries_.push_back(
        {first, last, convert(first_age).begin, convert(last_age).end, measured_time});
  sort_unique(exact_entries_, &ExactEntry::version, &ExactEntry::start_time);
  sort_unique(tombstone_entries_, &ExactEntry::version, &ExactEntry::start_time);
  sort_unique(coarse_entries_, &CoarseEntry::last, &CoarseEntry::last_receive_time);
  evict_entries(now);
}

const WriteAges::ExactEntry* WriteAges::find_exact_entry(Version version) const {
  const auto find_entry = [version](const auto& entries) {
    const auto entry = std::ranges::lower_bound(entries, version, {}, &ExactEntry::version);
    return entry != entries.end() && entry->version == version ? &*entry : nullptr;
  };
  const ExactEntry* entry = find_entry(exact_entries_);
  return entry != nullptr ? entry : find_entry(tombstone_entries_);
}

const WriteAges::CoarseEntry* WriteAges::find_coarse_entry(Version version) const {
  const auto entry = std::ranges::lower_bound(coarse_entries_, version, {}, &CoarseEntry::last);
  return entry != coarse_entries_.end() && entry->first <= version ? &*entry : nullptr;
}

// A coarse entry uses receive times: a record's receipt follows the start of the calls behind all
// lower versions, also of those in the entry's range that this process never received.
void WriteAges::add_coarse_entry(const ExactEntry& entry) {
  if (!coarse_entries_.empty() && entry.version <= coarse_entries_.back().last) return;
  const TimePoint min_time = entry.receive_time - entry.error;
  if (coarse_entries_.empty() ||
      std::chrono::abs(min_time - coarse_entries_.back().first_receive_time) >
          kMinCoarseResolution) {
    coarse_entries_.push_back({.first = entry.version, .first_receive_time = min_time});
  }
  coarse_entries_.back().last = entry.version;
  coarse_entries_.back().last_receive_time = entry.receive_time;
  coarse_entries_.back().last_measured_time = {entry.measured.clock_id,
                                               entry.measured.receive_time};
}

std::vector<WriteAges::TimeBound> WriteAges::reduce_bounds(std::vector<TimeBound> bounds,
                                                           TimePoint now) {
  std::ranges::sort(bounds, [](const TimeBound& left, const TimeBound& right) {
    return left.time != right.time ? left.time < right.time : left.end > right.end;
  });
  std::vector<TimeBound> reduced;
  for (TimeBound& bound : bounds) {
    if (!reduced.empty() && bound.end <= reduced.back().end) continue;
    // A bound is dropped only between close neighbors, so repeated reductions add no error.
    if (reduced.size() >= 2 && bound.time - reduced[reduced.size() - 2].time <=
                                   std::max((now - bound.time) / 4, kMinBoundResolution)) {
      bound.is_measured |= reduced.back().is_measured;
      reduced.pop_back();
    }
    reduced.push_back(bound);
  }
  return reduced;
}

void WriteAges::add_bounds(const std::vector<AgeBound>& bounds, TimePoint now) {
  for (const auto& [end, age, is_measured] : bounds)
    bounds_.push_back({end, now - age, is_measured});
  bounds_ = reduce_bounds(std::move(bounds_), now);
}

std::vector<AgeBound> WriteAges::list_bounds(TimePoint now) const {
  std::vector<TimeBound> bounds = bounds_;
  for (const CoarseEntry& entry : coarse_entries_) {
    bounds.push_back({get_next_version(entry.last), entry.last_receive_time});
  }
  for (const ExactEntry& entry : exact_entries_) {
    bounds.push_back({get_next_version(entry.version), entry.receive_time});
  }
  std::vector<AgeBound> ages;
  for (const auto& [end, time, is_measured] : reduce_bounds(std::move(bounds), now))
    ages.push_back({end, now - time, is_measured});
  return ages;
}

std::vector<StoredTimes> WriteAges::list_receive_times(TimePoint now) const {
  std::vector<StoredTimes> times;
  const auto add_time = [&](Version version) {
    times.push_back({.version = version, .max_receive_time = now - get_order_age(version, now)});
  };
  for (const TimeBound& bound : bounds_) {
    if (bound.end.index > 0) add_time({bound.end.epoch, bound.end.index - 1});
  }
  for (const CoarseEntry& entry : coarse_entries_) add_time(entry.last);
  for (const ExactEntry& entry : exact_entries_) add_time(entry.version);
  return times;
}

Duration WriteAges::get_order_age(Version version, TimePoint now) const {
  TimePoint time = now;
  const auto bound = std::ranges::upper_bound(bounds_, version, {}, &TimeBound::end);
  if (bound != bounds_.end()) time = std::min(time, convert_age(now - bound->time, now, 0s).end);
  if (const StoredTimes* stored = find_stored_times(version))
    time = std::min(time, stored->max_receive_time);
  const auto coarse = std::ranges::lower_bound(coarse_entries_, version, {}, &CoarseEntry::last);
  if (coarse != coarse_entries_.end()) time = std::min(time, coarse->last_receive_time);
  const auto exact = std::ranges::lower_bound(exact_entries_, version, {}, &ExactEntry::version);
  if (exact != exact_entries_.end()) time = std::min(time, exact->receive_time);
  return now - time;
}

bool WriteAges::is_known_tombstone(Version version) const {
  return std::ranges::binary_search(tombstone_entries_, version, {}, &ExactEntry::version);
}

Version WriteAges::find_version_at(TimePoint time) const {
  // Copied entries can be slightly out of order, which std::ranges::upper_bound does not allow.
  const auto find_entry = [time](const auto& entries, auto entry_time) {
    decltype(&entries.front()) found = nullptr;
    for (size_t begin = 0, end = entries.size(); begin < end;) {
      const size_t middle = std::midpoint(begin, end);
      if (entries[middle].*entry_time > time) {
        end = middle;
      } else {
        found = &entries[middle];
        begin = middle + 1;
      }
    }
    return found;
  };
  Version version;
  if (const TimeBound* bound = find_entry(bounds_, &TimeBound::time))
    version = {bound->end.epoch, std::max<uint64_t>(bound->end.index, 1) - 1};
  if (const CoarseEntry* coarse = find_entry(coarse_entries_, &CoarseEntry::last_receive_time))
    version = std::max(version, coarse->last);
  if (const ExactEntry* exact = find_entry(exact_entries_, &ExactEntry::receive_time))
    version = std::max(version, exact->version);
  return version;
}

TimePoint WriteAges::get_start_time(Version version, TimePoint now) const {
  if (const ExactEntry* exact = find_exact_entry(version)) return exact->start_time;
  return now - get_order_age(version, now);
}

MeasuredTimes WriteAges::get_max_times(Version version, TimePoint now) const {
  return {clock_id_, get_start_time(version, now).time_since_epoch(),
          (now - get_order_age(version, now)).time_since_epoch()};
}

std::optional<TimePoint> WriteAges::find_min_start_time(const StartOrigin& origin,
                                                        TimePoint now) const {
  const auto& [version, delay] = origin;
  const StoredTimes* stored = find_stored_times(version);
  TimePoint time;
  if (const ExactEntry* exact = find_exact_entry(version)) {
    time = exact->start_time - exact->error;
  } else if (stored != nullptr && has_start_time(*stored, version) &&
             stored->measured.clock_id == clock_id_) {
    time = stored->max_start_time;
  } else {
    return std::nullopt;
  }
  return std::max(time + std::clamp(delay, -kMaxTombstoneAge, kMaxTombstoneAge),
                  now - kMaxTombstoneAge);
}

void WriteAges::merge_into(ConflictAges& ages, Version version, const WriteId& caller,
                           TimePoint now, const RangeList& ranges) const {
  const ExactEntry* exact = find_exact_entry(version);
  if (exact == nullptr) return merge_bound_into(ages, version, /*is_single_record=*/true, now);
  if (exact->write_id.session == caller.session &&
      exact->write_id.request_number < caller.request_number) {
    return;
  }
  ExactEntry entry = *exact;
  if (const auto pieces = piece_starts_.find(version); pieces != piece_starts_.end()) {
    std::optional<Duration> time;
    for (const auto& [bounds, max_start_time] : pieces->second) {
      if (!bounds.empty() && ranges.overlaps(bounds))
        time = std::max(time, std::optional(std::max(max_start_time, Duration::zero())));
    }
    if (time && TimePoint(*time) < entry.start_time && entry.measured.clock_id == clock_id_) {
      entry.start_time = TimePoint(*time);
      entry.measured.start_time = *time;
    }
  }
  merge_entry_into(ages, entry, now);
}

void WriteAges::merge_entry_into(ConflictAges& ages, const ExactEntry& entry, TimePoint now) {
  const Duration drift = compute_start_drift(entry.receive_time - entry.start_time);
  merge_data_age(ages, now - entry.start_time - drift, entry.error + drift,
                 {entry.measured.clock_id, entry.measured.start_time + drift});
}

// The calls behind a record and all lower ones have started before its receipt, which ends the
// scan.
void WriteAges::merge_file_into(ConflictAges& ages, InodeId inode, Version version,
                                std::span<const Version> epoch_ends, TimePoint now) const {
  TimePoint max_start_time = TimePoint::min();
  while (const ExactEntry* exact = find_exact_entry(version)) {
    const std::optional<Version> previous = find_previous_version(version, epoch_ends);
    if (exact->receive_time <= max_start_time) break;
    if (exact->inode == inode && !is_known_tombstone(version)) {
      merge_entry_into(ages, *exact, now);
      max_start_time = std::max(max_start_time, exact->start_time);
    }
    if (!previous) return;
    version = *previous;
  }
  merge_all_into(ages, version, now);
}

void WriteAges::merge_all_into(ConflictAges& ages, Version version, TimePoint now) const {
  const ExactEntry* exact = find_exact_entry(version);
  if (exact == nullptr) return merge_bound_into(ages, version, /*is_single_record=*/false, now);
  merge_data_age(ages, get_order_age(version, now), exact->error,
                 {exact->measured.clock_id, exact->measured.receive_time});
}

void WriteAges::merge_bound_into(ConflictAges& ages, Version version, bool is_single_record,
                                 TimePoint now) const {
  Duration age = get_order_age(version, now);
  if (const CoarseEntry* coarse = find_coarse_entry(version)) {
    merge_data_age(ages, age, std::max<Duration>(now - coarse->first_receive_time - age, 0s),
                   coarse->last_measured_time);
    return;
  }
  ServerTime max_start_time{clock_id_, (now - age).time_since_epoch()};
  const auto bound = std::ranges::upper_bound(bounds_, version, {}, &TimeBound::end);
  if (const StoredTimes* stored = find_stored_times(version)) {
    const auto& [clock_id, start_time, receive_time] = stored->measured;
    max_start_time = {clock_id, receive_time};
    if (is_single_record && has_start_time(*stored, version)) {
      const Duration drift = compute_start_drift(receive_time - start_time);
      age = std::max(age, now - stored->max_start_time - drift);
      max_start_time.time = start_time + drift;
      if (clock_id == clock_id_) return merge_data_age(ages, age, drift, max_start_time);
    }
  } else if (bound != bounds_.end() && bound->is_measured) {
    merge_data_age(ages, age, 0s, max_start_time);
    return;
  }
  merge_age(ages.recovered_age, age);
  merge_start_time(ages, max_start_time);
}

void WriteAges::merge_tombstone_into(ConflictAges& ages, Version version, TimePoint now) const {
  if (const std::optional<TimePoint> time = find_min_start_time({version}, now))
    merge_age(ages.tombstone_age, now - *time);
}

void WriteAges::merge_markers_into(ConflictAges& ages, const WriteId& marker_id, Version fence,
                                   Version version, std::span<const Version> epoch_ends,
                                   TimePoint now) const {
  const std::optional<TimePoint> last_start_time = find_min_start_time({version}, now);
  if (!last_start_time) return;
  for (std::optional next = version; next && *next > fence;
       next = find_previous_version(*next, epoch_ends)) {
    const ExactEntry* exact = find_exact_entry(*next);
    if (exact == nullptr) {
      merge_age(ages.tombstone_age, std::max(now - *last_start_time, get_order_age(*next, now)));
      return;
    }
    if (exact->write_id == marker_id) return merge_tombstone_into(ages, *next, now);
  }
}

}  // namespace ldfs
