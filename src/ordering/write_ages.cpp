#include "ordering/write_ages.h"

#include <algorithm>
#include <numeric>
#include <ranges>

namespace ldfs {
namespace {

constexpr size_t kMaxExactEntries = 1024;
constexpr size_t kMaxCoarseEntries = 1024;
constexpr Duration kCoarseResolution = 100ms;
constexpr Duration kMinBoundResolution = 1ms;

Version get_next_version(Version version) { return {version.epoch, version.index + 1}; }

// Of the entries with equal keys, keeps the one with the earliest time.
void sort_unique(auto& entries, auto key, auto time) {
  std::ranges::sort(entries, {},
                    [&](const auto& entry) { return std::pair(entry.*key, entry.*time); });
  entries.erase(std::ranges::unique(entries, {}, key).begin(), entries.end());
}

}  // namespace

void merge_age(std::optional<Duration>& age, Duration candidate) {
  age = std::min(age.value_or(candidate), candidate);
}

void WriteAges::add_record(Version version, const WriteId& write_id, TimePoint start_time,
                           TimePoint now, const Extent& extent) {
  // The source of add_entries() may have been ahead of this process.
  if (!exact_entries_.empty() && version <= exact_entries_.back().version) return;
  ++change_count_;
  exact_entries_.push_back({version, write_id, start_time, now, extent.inode, extent.range.begin});
  if (extent.kind == ExtentKind::kTombstone) {
    std::erase_if(tombstone_entries_, [&](const ExactEntry& entry) {
      return entry.inode == extent.inode && entry.offset >= extent.range.begin;
    });
    tombstone_entries_.push_back(exact_entries_.back());
  }
  evict_entries();
}

void WriteAges::evict_entries() {
  if (tombstone_entries_.size() > kMaxExactEntries) {
    tombstone_entries_.erase(tombstone_entries_.begin(),
                             tombstone_entries_.end() - kMaxExactEntries / 2);
  }
  for (; exact_entries_.size() > kMaxExactEntries; exact_entries_.pop_front())
    add_coarse_entry(exact_entries_.front());
  for (; coarse_entries_.size() > kMaxCoarseEntries; coarse_entries_.pop_front()) {
    coarse_entries_[1].first = coarse_entries_[0].first;
    coarse_entries_[1].first_receive_time = coarse_entries_[0].first_receive_time;
  }
}

std::optional<RecordAge> WriteAges::find_record_age(Version version, TimePoint now) const {
  const ExactEntry* entry = find_exact_entry(version);
  if (entry == nullptr) return std::nullopt;
  return RecordAge{version, entry->write_id, now - entry->start_time, now - entry->receive_time};
}

FetchAgesReply WriteAges::list_entries(TimePoint now) const {
  FetchAgesReply reply;
  for (const auto& [version, write_id, start_time, receive_time, inode, offset, last_write] :
       exact_entries_)
    reply.records.push_back({version, write_id, now - start_time, now - receive_time});
  for (const auto& [version, write_id, start_time, receive_time, inode, offset, last_write] :
       tombstone_entries_)
    reply.tombstones.push_back({version, write_id, now - start_time, now - receive_time});
  for (const auto& [first, last, first_time, last_time] : coarse_entries_)
    reply.ranges.push_back({first, last, now - first_time, now - last_time});
  return reply;
}

void WriteAges::add_entries(const FetchAgesReply& entries, TimePoint now) {
  ++change_count_;
  for (const auto& [version, write_id, call_age, receive_age] : entries.records)
    exact_entries_.push_back({version, write_id, now - call_age, now - receive_age});
  for (const auto& [version, write_id, call_age, receive_age] : entries.tombstones)
    tombstone_entries_.push_back({version, write_id, now - call_age, now - receive_age});
  for (const auto& [first, last, first_age, last_age] : entries.ranges)
    coarse_entries_.push_back({first, last, now - first_age, now - last_age});
  sort_unique(exact_entries_, &ExactEntry::version, &ExactEntry::start_time);
  sort_unique(tombstone_entries_, &ExactEntry::version, &ExactEntry::start_time);
  sort_unique(coarse_entries_, &CoarseEntry::last, &CoarseEntry::last_receive_time);
  evict_entries();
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
  if (!coarse_entries_.empty() && entry.version <= coarse_entries_.back().last) return;
  if (coarse_entries_.empty() ||
      entry.receive_time - coarse_entries_.back().first_receive_time > kCoarseResolution) {
    coarse_entries_.push_back({.first = entry.version, .first_receive_time = entry.receive_time});
  }
  coarse_entries_.back().last = entry.version;
  coarse_entries_.back().last_receive_time = entry.receive_time;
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
  ++change_count_;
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

bool WriteAges::is_known_tombstone(Version version) const {
  return std::ranges::binary_search(tombstone_entries_, version, {}, &ExactEntry::version);
}

void WriteAges::record_size_change(Version version) {
  ExactEntry& tombstone = exact_entries_.back();
  if (tombstone.version != version || tombstone.inode == 0) return;
  // Skips the consecutive records that are known to be of other files.
  Version previous{version.epoch, version.index - 1};
  for (const ExactEntry& entry : std::views::reverse(exact_entries_)) {
    if (entry.version > previous) continue;
    if (entry.version != previous || entry.inode == 0) break;
    if (entry.inode == tombstone.inode) {
      previous = find_last_write(previous);
      break;
    }
    --previous.index;
  }
  tombstone_entries_.back().last_write = tombstone.last_write = previous;
}

Version WriteAges::find_last_write(Version version) const {
  const ExactEntry* entry = find_exact_entry(version);
  return entry != nullptr ? entry->last_write.value_or(version) : version;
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

void WriteAges::merge_into(Conflict& conflict, Version version, const WriteId& caller,
                           TimePoint now) const {
  if (const ExactEntry* exact = find_exact_entry(version)) {
    const bool is_own_earlier_call = exact->write_id.session == caller.session &&
                                     exact->write_id.request_number < caller.request_number;
    // A tombstone also stands for the one that it has replaced, whose call may be younger.
    if (is_own_earlier_call && !is_known_tombstone(version)) return;
    merge_age(conflict.age, now - exact->start_time);
    // An extension stands for the call whose start it has inherited.
    merge_age(conflict.max_age,
              now - (is_known_tombstone(version) ? exact->start_time : exact->receive_time));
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
    merge_age(conflict.age, get_order_age(version, now));
    merge_age(conflict.max_age, now - coarse->first_receive_time);
  } else {
    const Duration age = get_order_age(version, now);
    const auto bound = std::ranges::upper_bound(bounds_, version, {}, &TimeBound::end);
    const bool is_measured = bound != bounds_.end() && bound->is_measured;
    merge_age(is_measured ? conflict.age : conflict.recovered_age, age);
    merge_age(conflict.max_age, (age * 5 / 4) + kCoarseResolution);  // See list_bounds().
  }
}

}  // namespace ldfs
