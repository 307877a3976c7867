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
  // The groups answer at different times, so a query beside two positional writes may find only the
  // later and lower one. If this is set, no write past `size` has preceded the bytes below it.
  bool is_exact = false;

  // Returns the group's newest tombstone as of `size`, or nothing if that is unknown.
  std::optional<Version> find_tombstone(GroupId group) const {
    if (is_from_transaction) return std::nullopt;
    const auto found = groups.find(group);
    return found == groups.end() ? Version{} : found->second.file_size.newest_tombstone;
  }
};

// Finds a file's size: it asks the home group, and then the primaries of the other groups below the
// stripe bound, with one request to each. Concurrent calls share requests.
class SizeQuerier {
 public:
  using Result = StatusOr<std::shared_ptr<const SizeSnapshot>>;

  SizeQuerier(Router& router, StripeBounds& bounds)
      : router_(router), bounds_(bounds), queries_(router.get_clock()) {}

  Task<Result> query_size(const Capability& capability, TimePoint deadline);
  // Returns a lower bound on the size: the groups that fail with EIO count as empty.
  Task<Result> query_min_size(Capability capability, TimePoint deadline);

 private:
  struct Query {
    Capability capability;
    TimePoint deadline;
    SizeSnapshot snapshot;
  };

  Task<Result> run_query(Capability capability, TimePoint deadline);
  Task<Status> query_groups(Query& query, std::vector<GroupId> groups);
  // As query_groups(), for groups that have had the same primary.
  Task<Status> query_primary(Query& query, std::vector<GroupId> groups);

  Router& router_;
  StripeBounds& bounds_;
  CallCoalescer<InodeId, Result::value_type> queries_;
};

}  // namespace ldfs
