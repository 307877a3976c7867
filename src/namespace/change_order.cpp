#include "namespace/change_order.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

#include "common/probe.h"
#include "namespace/links.h"
#include "protocol/request_outcome.h"

namespace ldfs {
namespace {

// The history covers at least this many subjects, and at least this duration.
constexpr size_t kMinTableSize = 65536;
constexpr Duration kMinTableAge = 5s;

ChangeSubject hash_key(std::string_view key) { return std::hash<std::string_view>()(key); }

// Appends the directories that have a link to the inode of `record`.
Status append_parents(const NamespaceView& view, const InodeRecord& record,
                      std::vector<InodeId>& directories) {
  directories.push_back(record.first_link.parent);
  if (record.attributes.extra_link_count == 0) return OkStatus();
  const auto links = list_extra_links(view, record.attributes.layout.inode);
  LDFS_RETURN_IF_ERROR(links.status());
  for (const EntryName& link : *links) directories.push_back(link.parent);
  return OkStatus();
}

}  // namespace

ChangeSubject make_name_subject(const EntryName& name) { return hash_key(make_entry_key(name)); }

ChangeSubject make_attributes_subject(InodeId inode) {
  return hash_key(make_key(KeyKind::kExtendedAttribute, inode));
}

ChangeSubject make_contents_subject(InodeId inode) {
  return hash_key(make_key(KeyKind::kInode, inode));
}

ChangeSubject make_quotas_subject() { return hash_key(make_key(KeyKind::kQuota, 0)); }

StatusOr<std::vector<ChangeSubject>> list_written_subjects(const NamespaceView& view) {
  std::vector<ChangeSubject> subjects;
  std::vector<InodeId> inodes;
  for (const auto& [key, value] : view.get_writes()) {
    const auto kind = static_cast<KeyKind>(key.front());
    if (kind == KeyKind::kEntry) subjects.push_back(hash_key(key));
    if (kind == KeyKind::kEntry || kind == KeyKind::kInode) inodes.push_back(parse_key_number(key));
  }
  for (absl::flat_hash_set<InodeId> visited_inodes; !inodes.empty();) {
    const InodeId inode = inodes.back();
    inodes.pop_back();
    if (inode == 0 || !visited_inodes.insert(inode).second) continue;
    subjects.push_back(make_contents_subject(inode));
    if (inode == kRootInode) continue;
    const auto record = read_record<InodeRecord>(view, make_key(KeyKind::kInode, inode));
    LDFS_RETURN_IF_ERROR(record.status());
    LDFS_RETURN_IF_ERROR(append_parents(view, record->value, inodes));
  }
  return subjects;
}

Status ChangeOrder::admit_change(const ChangeFootprint& footprint, const ChangeAttempt& attempt,
                                 TimePoint now) {
  LDFS_CHECK(attempt.max_start_time <= now);
  const auto is_reserved = [&](ChangeSubject subject) {
    const auto found = reservations_.find(subject);
    return found != reservations_.end() && now < found->second.expiry_time &&
           attempt.max_start_time > found->second.time &&
           attempt.priority_call_id != found->second.call_id;
  };
  if (attempt.can_be_deferred && std::ranges::any_of(footprint.changed, is_reserved)) {
    hit_probe<"namespace.change_deferred">();
    return make_outcome_error(RequestOutcome::kDeferred, "an earlier change is being repeated");
  }
  const auto is_overtaken = [&](ChangeSubject subject) {
    return attempt.min_send_time && find_start_time(subject) > *attempt.min_send_time;
  };
  bool is_outdated = std::ranges::any_of(footprint.path_dependencies, is_overtaken);
  for (const ChangeSubject subject : footprint.dependencies) {
    if (!is_overtaken(subject)) continue;
    is_outdated = true;
    if (!attempt.priority_call_id) continue;
    // The attempt has taken about one round trip since its send time, and the next needs two.
    const Duration round_trip = now - attempt.min_send_time.value_or(now);
    const Duration duration =
        std::max(reservation_duration_, 3 * std::min(round_trip, reservation_duration_));
    reserve_subject(subject,
                    {now, *attempt.priority_call_id, attempt.max_start_time, now + duration});
  }
  if (is_outdated) {
    hit_probe<"namespace.outdated_attempt">();
    return make_error(kOutdatedAttemptError, "a later call may have overtaken the request");
  }
  rotate_tables(now);
  for (const ChangeSubject subject : footprint.changed) {
    TimePoint& time = start_times_[0].try_emplace(subject, attempt.max_start_time).first->second;
    time = std::max(time, attempt.max_start_time);
  }
  return OkStatus();
}

void ChangeOrder::release_reservations(uint64_t call_id) {
  absl::erase_if(reservations_, [&](const auto& entry) { return entry.second.call_id == call_id; });
}

TimePoint ChangeOrder::find_start_time(ChangeSubject subject) const {
  TimePoint start_time = history_start_;
  for (const auto& table : start_times_) {
    if (const auto found = table.find(subject); found != table.end())
      start_time = std::max(start_time, found->second);
  }
  return start_time;
}

// The oldest call keeps the subject, so that faster clients cannot starve it.
void ChangeOrder::reserve_subject(ChangeSubject subject, const Reservation& reservation) {
  absl::erase_if(reservations_,
                 [&](const auto& entry) { return reservation.time >= entry.second.expiry_time; });
  Reservation& current = reservations_.try_emplace(subject, reservation).first->second;
  if (current.call_id == reservation.call_id ||
      reservation.call_start_time < current.call_start_time) {
    current = reservation;
  }
}

void ChangeOrder::rotate_tables(TimePoint now) {
  if (start_times_[0].size() < kMinTableSize || now - rotation_time_ < kMinTableAge) return;
  start_times_[1] = std::exchange(start_times_[0], {});
  history_start_ = std::exchange(rotation_time_, now);
}

}  // namespace ldfs
