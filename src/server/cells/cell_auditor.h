#pragma once

#include <map>

#include "parity/cell_network.h"
#include "protocol/cell_messages.h"
#include "protocol/control_messages.h"
#include "server/cells/cell_store.h"

namespace ldfs {

// Keeps a shard's positions complete: it compares them with the leader's list of shadows, and
// copies or decodes the missing cells. It starts no task until it has a list.
class CellAuditor {
 public:
  CellAuditor(ServerContext& context, const GroupTable& groups, CellStore& cells,
              CellNetwork& network);

  Task<StatusOr<EmptyReply>> handle(SetShadowsRequest request);
  Task<StatusOr<EmptyReply>> handle(MoveCellsRequest request);
  // Verifies and repairs a position. For a parity cell it also verifies the codeword.
  Task<StatusOr<ScrubReply>> handle(ScrubRequest request);
  CellReport make_report();

 private:
  // The result of the last audit.
  struct Audit {
    CellState state = CellState::kUnknown;
    uint64_t list_id = 0;
    uint64_t loss_count = 0;
    bool has_seen_damage = false;
    bool is_running = false;
    TimePoint retry_time = TimePoint::min();
    Duration retry_delay{};
    uint64_t repaired_bytes = 0;  // By all audits.
    InodeId lost_file = 0;
  };

  struct RepairCounts {
    uint64_t repaired_bytes = 0;
    uint64_t lost_bytes = 0;  // Without those of abandoned shadows.
    InodeId lost_file = 0;
  };

  using ShadowList = std::shared_ptr<const std::vector<Shadow>>;

  // Adds the positions that this shard must complete to `audits_`, and marks outdated results.
  void update_audits();
  bool must_complete(GroupId group) const;
  bool is_abandoned(const Shadow& shadow) const;
  bool is_audit_due(GroupId group, const Audit& audit) const;
  Task<> run_audits();
  Task<StatusOr<RepairCounts>> audit_group(GroupId group);
  Task<Status> repair_shadow(GroupId group, Shadow shadow, RepairCounts& counts);
  Task<Status> rebuild_cell(GroupId group, Shadow shadow, uint64_t stripe_index,
                            RepairCounts& counts);
  Task<> run_periodic_scrub();
  Task<StatusOr<uint64_t>> verify_checksums(GroupId group, bool is_paced);
  Task<StatusOr<uint64_t>> count_mismatched_bytes(GroupId group, Shadow shadow);

  ServerContext& context_;
  Store& store_ = context_.store;
  const GroupTable& groups_;
  CellStore& cells_;
  CellNetwork& network_;
  uint64_t list_id_ = 0;
  ShadowList shadows_;
  std::map<GroupId, std::optional<ServerId>> copy_sources_;
  Revision table_revision_ = 0;  // From which `audits_` has the owned positions.
  // Each position that the shard has stored or owned. Entries are never removed.
  std::map<GroupId, Audit> audits_;
  Condition changed_{context_.runtime.clock};
  TaskGroup tasks_;
};

}  // namespace ldfs
