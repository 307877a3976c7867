// The leader's work on cells: it creates the code tables, moves their positions, and tells the
// servers which cells they must have. See docs/internals/parity.md.
#pragma once

#include "manager/parity/cell_view.h"
#include "manager/parity/code_planner.h"
#include "manager/recovery/revision_recorder.h"
#include "protocol/cell_messages.h"

namespace ldfs {

class CellController {
 public:
  CellController(ManagerContext& context, RevisionRecorder& recorder)
      : context_(context), recorder_(recorder) {}

  // Returns the Shadow::data_cell_count for a new shadow of `size` bytes, once its code has a table
  // that a recovery would find. Fails with EOPNOTSUPP if the cluster is too small for any code or
  // has one replica, with ENOSPC, and with EAGAIN while a server of the table is down.
  Task<StatusOr<uint32_t>> prepare_code(uint64_t size);
  // No position changes its owner while the result exists. An encoding holds it from before
  // prepare_code() until set_shadows() has its shadow, whose cells a new owner would otherwise
  // lack.
  Task<std::shared_ptr<void>> lock_tables();
  // Waits until a recovery would find all committed changes of the placement.
  Task<> record_placement() { return recorder_.record_revision(RecordLevel::kEveryQuorum); }
  // Sets all complete shadows. Only those are audited and rebuilt, and nothing moves before the
  // first call. It may still list deleted ones.
  void set_shadows(std::vector<Shadow> shadows);
  // Appends the tables that give up the lost stripes of the present shadows to `changed_tables`,
  // and returns the number of sets that may have some.
  StatusOr<uint32_t> plan_data_loss(std::vector<CodeTable>& changed_tables) const;

 private:
  struct Move {
    ServerId target = 0;
    bool is_optional = false;  // It only improves the balance.
    // The target has been complete. New encodings wait, or they could outdate it again and again.
    bool is_due = false;
  };

  // What a server process has accepted.
  struct Recipient {
    bool is_sending = false;
    BootId boot_id = 0;
    uint64_t list_id = 0;
    std::vector<CellCopy> copies;
  };

  CodePlanner make_planner() const;
  Status check_servers(const CodeTable& table, uint64_t size) const;
  void start_rounds();
  Task<> run_rounds();
  void plan_moves(const CodeTable& table, const CellView& cells, bool may_balance);
  void plan_set(const CodeTable& table, uint32_t set_index, const CellView& cells,
                CodePlanner& planner, bool may_balance);
  bool must_leave(ServerId owner, bool is_urgent, bool is_empty) const;
  // Whether `server` has all cells of the present list at the position.
  bool is_complete(const CellView& cells, GroupId group, ServerId server) const;
  // Returns `table` with the moves whose targets are complete or whose owners are gone, or nothing
  // if there are none.
  std::optional<CodeTable> finish_moves(CodeTable table, const CellView& cells);
  std::optional<ServerId> find_source(const CellView& cells, GroupId group, ServerId target) const;
  void send_requests(const CellView& cells);
  Task<> update_server(ServerId server, MoveCellsRequest request);

  ManagerContext& context_;
  RevisionRecorder& recorder_;
  Clock& clock_ = context_.runtime.clock;
  const PlacementState& state_ = context_.get_state();
  const ClusterView& view_ = context_.monitor.get_view();
  SetShadowsRequest shadows_;      // Its id is 0 before set_shadows().
  std::map<GroupId, Move> moves_;  // Their targets are copying.
  std::map<ServerId, TimePoint> down_times_;
  std::map<ServerId, Recipient> recipients_;
  // The revisions of the code tables and of the targets that the last balancing found balanced.
  std::pair<Revision, Revision> balanced_revisions_;
  // It has one further reference for each result of lock_tables().
  std::shared_ptr<void> table_lock_ = std::make_shared<bool>();
  bool is_changing_table_ = false;
  Condition round_due_{clock_};
  TaskGroup calls_;
  TaskGroup rounds_;
};

}  // namespace ldfs
