#include "replication/write_ages.h"

#include <algorithm>

namespace ldfs {
namespace {

constexpr size_t kMaxExactEntries = 1024;
constexpr size_t kMaxCoarseEntries = 1024;
constexpr Duration kCoarseResolution = 100ms;

}  // namespace

void merge_age(std::optional<Duration>& age, Duration candidate) {
  age = std::min(age.value_or(candidate), candidate);
}

void WriteAges::add_record(Version version, const WriteId& write_id, TimePoint start_time,
                           TimePoint now) {
  exact_entries_.push_back({version, write_id, start_time, now});
  if (exact_entries_.size() <= kMaxExactEntries) return;
  add_coarse_entry(exact_entries_.front());
  exact_entries_.pop_front();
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
    coarse_entries_.pop_front();
  }
}

void WriteAges::merge_into(Conflict& conflict, Version version, const WriteId& caller,
                           TimePoint now) const {
  const auto exact = std::ranges::lower_bound(exact_entries_, version, {}, &ExactEntry::version);
  if (exact != exact_entries_.end() && exact->version == version) {
    const bool is_own_earlier_call = exact->write_id.session == caller.session &&
                                     exact->write_id.request_number < caller.request_number;
    if (!is_own_earlier_call) merge_age(conflict.age, now - exact->start_time);
    return;
  }
  const auto coarse = std::ranges::lower_bound(coarse_entries_, version, {}, &CoarseEntry::last);
  if (coarse != coarse_entries_.end() && coarse->first <= version) {
    merge_age(conflict.age, now - coarse->last_receive_time);
  } else {
    merge_age(conflict.recovered_age, now - recovery_time_);
  }
}

}  // namespace ldfs
