#pragma once

#include <absl/container/btree_map.h>

#include "client/data/stripe_bounds.h"

namespace ldfs {

struct SizeSnapshot {
  uint64_t size = 0;
  // Of the home group.
  TransactionNumber generation = 0;
  uint32_t stripe_bound = 0;
  absl::btree_map<GroupId, GroupSize> groups;  // Those below the bound.
  // A transaction has committed during the query. `size` is its result, and `groups` may be older.
  bool is_from_transaction = false;
  bool is_home_first = false;  // The home group has answered before any other was asked.

  // For a query with `counts_bytes`: the bytes that are no holes, or an upper bound on them.
  uint64_t count_allocated_bytes() const;
  // Returns the group's newest tombstone as of `size`, or nothing if that is unknown.
  std::optional<Version> find_tombstone(GroupId group) const {
    if (is_from_transaction) return std::nullopt;
    const auto found = groups.find(group);
    return found == groups.end() ? Version{} : found->second.file_size.newest_tombstone;
  }
};

// Finds a file's size: it asks the groups below the stripe bound, with one request to each
// server. Concurrent calls share requests.
class SizeQuerier {
 public:
  using Result = StatusOr<std::shared_ptr<const SizeSnapshot>>;

  SizeQuerier(Router& router, StripeBounds& bounds)
      : router_(router), bounds_(bounds), queries_(router.get_clock()) {}

  Task<Result> query_size(const Capability& capability, TimePoint deadline,
                          bool counts_bytes = false);
  // Returns a lower bound on the size: the groups that fail with EIO count as empty.
  Task<Result> query_min_size(Capability capability, TimePoint deadline);
  // Whether a query_size() without `counts_bytes` is running.
  bool is_querying(InodeId inode) const { return queries_.is_running({inode, false}); }
  const StripeBounds& get_bounds() const { return bounds_; }

 private:
  struct Query {
    Capability capability;
    TimePoint deadline;
    bool counts_bytes = false;
    SizeSnapshot snapshot;
  };

  using GroupsByServer = absl::btree_map<std::optional<ServerId>, std::vector<GroupId>>;

  Task<Result> run_query(Capability capability, bool counts_bytes, TimePoint deadline);
  Task<Status> query_groups(Query& query, std::vector<GroupId> groups);
  // Asks all members at once. Returns the groups that have no valid answer.
  Task<std::vector<GroupId>> query_members(Query& query, GroupsByServer groups_by_primary);
  // Returns the answers for `primary_groups` and then `backup_groups`, or none after a failure.
  Task<std::vector<GroupSize>> query_member(const Query& query, ServerId server,
                                            std::span<const GroupId> primary_groups,
                                            std::span<const GroupId> backup_groups);
  // Lets each primary confirm its epochs.
  Task<Status> query_primaries(Query& query, const std::vector<GroupId>& groups);
  GroupsByServer sort_by_primary(const std::vector<GroupId>& groups);
  // As query_primaries(), for groups that have had the same primary.
  Task<Status> query_primary(Query& query, std::vector<GroupId> groups);

  Router& router_;
  StripeBounds& bounds_;
  // The last known generation of files in several groups.
  absl::flat_hash_map<InodeId, TransactionNumber> generations_;
  CallCoalescer<std::pair<InodeId, bool>, Result::value_type> queries_;  // With `counts_bytes`.
};

}  // namespace ldfs
