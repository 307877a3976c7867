#pragma once

#include "client/call_coalescer.h"
#include "client/routing/router.h"

namespace ldfs {

struct SizeSnapshot {
  uint64_t size = 0;
  std::vector<FileSize> groups;
  std::optional<uint64_t> overhang_offset;  // Of any one; see protocol/overhang.h.
};

// Finds a file's size with one request to each server. Concurrent calls share requests.
class SizeQuerier {
 public:
  using Result = StatusOr<std::shared_ptr<const SizeSnapshot>>;

  explicit SizeQuerier(Router& router) : router_(router), queries_(router.get_clock()) {}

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
  CallCoalescer<InodeId, Result::value_type> queries_;
};

}  // namespace ldfs
