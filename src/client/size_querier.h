#pragma once

#include <map>

#include "client/router.h"

namespace ldfs {

struct SizeSnapshot {
  uint64_t size = 0;
  std::vector<Version> tombstones;  // The newest one of each group.
};

// Finds a file's size with one request to each server. Calls that arrive during a query of the same
// file share the next one, since the running one may miss a write that preceded them.
class SizeQuerier {
 public:
  using Result = StatusOr<std::shared_ptr<const SizeSnapshot>>;

  explicit SizeQuerier(Router& router) : router_(router) {}

  Task<Result> query_size(const Capability& capability, TimePoint deadline);

 private:
  struct Waiter {
    Future<Result> result;
    TimePoint deadline;
  };
  struct Query {
    Capability capability;
    TimePoint deadline;
    SizeSnapshot snapshot;
  };

  Task<> serve_waiters(Capability capability);
  Task<Status> query_groups(Query& query, std::vector<GroupId> groups);
  // As query_groups(), for groups that have had the same primary.
  Task<Status> query_primary(Query& query, std::vector<GroupId> groups);

  Router& router_;
  // Has an entry for each file with a running query.
  std::map<InodeId, std::vector<Waiter>> next_waiters_;
  TaskGroup queries_;
};

}  // namespace ldfs
