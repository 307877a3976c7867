#include "replication/write_ages.h"

#include <algorithm>

namespace ldfs {
namespace {

constexpr size_t kMaxExactEntries = 1024;
constexpr size_t kMaxCoarseEntries = 1024;
constexpr Duration kCoarseResolution = 100ms;
constexpr Duration kMinBoundResolution = 1ms;

Version get_next_version(Version version) { return {version.epoch, version.index + 1}; }

}  // namespace

void merge_age(std::optional<Duration>& age, Duration candidate) {
  age = std::min(age.value_or(candidate), candidate);
}

void WriteAges::add_record(Version version, const WriteId& write_id, TimePoint start_time,
                           TimePoint now, ExtentKind kind) {
  ++change_count_;
  exact_entries_.push_back({version, write_id, start_time, now});
  if (kind == ExtentKind::kTombstone) {
    if (tombstone_entries_.size() == kMaxExactEntries) {
      tombstone_entries_.erase(tombstone_entries_.begin(),
                               tombstone_entries_.begin() + kMaxExactEntries / 2);
    }
    tombstone_entries_.push_back(exact_entries_.back());
  }
  if (exact_entries_.size() <= kMaxExactEntries) return;
  add_coarse_entry(exact_entries_.front());
  exact_entries_.pop_front();
}

const WriteAges::ExactEntry* WriteAges::find_exact_entry(Version version) const {
  const auto find_entry = [version](const auto& entries) {
    const auto entry = std::ranges::lower_bound(entries, version, {}, &ExactEntry::version);
    return entry != entries.end() && entry->version == version ? &*entry : nullptr;
  };
  const ExactEntry* entry = find_entry(exact_entries_);
  return entry != nullptr ? entry : find_entry(tombstone_entries_);
}

// A coarse entry uses receive times: a record's receipt follows the start of the calls behind all
// lower versions, also of those in the entry's range that this process never received.
void WriteAges::add_coarse_entry(const ExactEntry& entry) {
  if (coarse_entries_.empty() ||
      entry.receive_time - coarse_entries_.back().first_receive_time > kCoarseResolution) {
    coarse_entries_.push_back({.first = entry.version, .first_receive_time = entry.receive_time});
  }
  coarse_entries_.back().last = entry.version;
  coarse_entries_.back().last_receive_time = entry.receive_time;
  if (coarse_entries_.size() > kMaxCoarseEntries) {
    coarse_entries_[1].first = coarse_entries_[0].first;
    coarse_entries_[1].first_receive_time = coarse_entries_[0].first_receive_time;
    coarse_entries_.pop_front();
  }
}

std::vector<WriteAges::TimeBound> WriteAges::reduce_bounds(std::vector<TimeBound> bounds,
                                                           TimePoint now) {
  std::ranges::sort(bounds, [](const TimeBound& left, const TimeBound& right) {
    return left.time != right.time ? left.time < right.time : left.end > right.end;
  });
  std::vector<TimeBound> reduced;
  for (const TimeBound& bound : bounds) {
    if (!reduced.empty() && bound.end <= reduced.back().end) continue;
    // A bound is dropped only between close neighbors, so repeated reductions add no error.
    if (reduced.size() >= 2 && bound.time - reduced[reduced.size() - 2].time <=
                                   std::max((now - bound.time) / 4, kMinBoundResolution)) {
      reduced.pop_back();
    }
    reduced.push_back(bound);
  }
  return reduced;
}

void WriteAges::add_bounds(const std::vector<AgeBound>& bounds, TimePoint now) {
  ++change_count_;
  for (const auto& [end, age] : bounds) bounds_.push_back({end, now - age});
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
  for (const auto& [end, time] : reduce_bounds(std::move(bounds), now))
    ages.push_back({end, now - time});
  return ages;
}

Duration WriteAges::get_order_age(Version version, TimePoint now) const {
  TimePoint time = now;
  const auto bound = std::ranges::upper_bound(bounds_, version, {}, &TimeBound::end);
  if (bound != bounds_.end()) time = std::min(time, bound->time);
  const auto coarse = std::ranges::lower_bound(coarse_entries_, version, {}, &CoarseEntry::last);
  if (coarse != coarse_entries_.end()) time = std::min(time, coarse->last_receive_time);
  const auto exact = std::ranges::lower_bound(exact_entries_, version, {}, &ExactEntry::version);
  if (exact != exact_entries_.end()) time = std::min(time, exact->receive_time);
  return now - time;
}

TimePoint WriteAges::get_start_time(Version version, TimePoint now) const {
  if (const ExactEntry* exact = find_exact_entry(version)) return exact->start_time;
  return now - get_order_age(version, now);
}

void WriteAges::merge_into(Conflict& conflict, Version version, const WriteId& caller,
                           TimePoint now) const {
  if (const ExactEntry* exact = find_exact_entry(version)) {
    const bool is_own_earlier_call = exact->write_id.session == caller.session &&
                                     exact->write_id.request_number < caller.request_number;
    if (is_own_earlier_call) return;
    merge_age(conflict.age, now - exact->start_time);
    merge_age(conflict.max_age, now - exact->receive_time);
  } else {
    merge_all_into(conflict, version, now);
  }
}

void WriteAges::merge_all_into(Conflict& conflict, Version version, TimePoint now) const {
  if (const ExactEntry* exact = find_exact_entry(version)) {
    merge_age(conflict.age, now - exact->receive_time);
    merge_age(conflict.max_age, now - exact->receive_time);
    return;
  }
  const auto coarse = std::ranges::lower_bound(coarse_entries_, version, {}, &CoarseEntry::last);
  if (coarse != coarse_entries_.end() && coarse->first <= version) {
    merge_age(conflict.age, now - coarse->last_receive_time);
    merge_age(conflict.max_age, now - coarse->first_receive_time);
  } else {
    const Duration age = get_order_age(version, now);
    merge_age(conflict.recovered_age, age);
    merge_age(conflict.max_age, (age * 5 / 4) + kCoarseResolution);  // See list_bounds().
  }
}

}  // namespace ldfs
