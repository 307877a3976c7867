#pragma once

#include "manager/encoding/encoding_context.h"
#include "manager/parity/cell_controller.h"
#include "namespace/usage/group_runs.h"

namespace ldfs {

// One attempt to encode one file. It may stop at any point: ShadowCollector deletes what is unused.
// 1. It takes a fence from each group, and adds an incomplete shadow to the namespace.
// 2. The primaries store the cells of their stripes.
// 3. Once all cells are durable, it marks the shadow as complete, and checks the cells again.
// 4. Each group commits a reference to the shadow, unless the file has changed there.
// 5. It stores the groups' versions, and marks the file as clean, unless a writer has opened it
//    since step 1.
class EncodingJob {
 public:
  // It runs between steps 3 and 4.
  using CompletionHandler = absl::AnyInvocable<void(const Shadow&)>;

  EncodingJob(EncodingContext& context, CellController& cells, FileLayout layout,
              CompletionHandler on_complete)
      : context_(context), cells_(cells), layout_(layout), on_complete_(std::move(on_complete)) {}

  // Succeeds if the file is clean, and the servers have stored that.
  Task<Status> run();

  uint64_t get_encoded_bytes() const { return std::min(encoded_bytes_, shadow_.size); }
  uint64_t get_total_bytes() const { return shadow_.size; }

 private:
  ShadowReference get_reference() const { return {shadow_.generation, shadow_.data_cell_count}; }
  Task<Status> run_steps();
  // Adds the group's size, bytes and generation to `total`.
  Task<Status> take_fence(GroupId group, GetEncodingFenceReply& total);
  Task<Status> add_shadow();
  Task<Status> store_cells();
  std::vector<GroupId> list_stripe_groups() const;
  // Leaves those of `groups` of which a server lacks a cell.
  Task<Status> commit_groups(std::vector<GroupId>& groups);
  Task<Status> commit_group(GroupId group, std::vector<GroupId>& incomplete_groups);
  Task<Status> encode_group(GroupId group);
  // Waits, while clients keep the cluster busy, until `step_time` is a small part of the time.
  Task<> yield_to_clients(Duration step_time);
  Task<Status> release_copies(GroupId group);

  EncodingContext& context_;
  Clock& clock_ = context_.get_clock();
  CellController& cells_;
  FileLayout layout_;
  CompletionHandler on_complete_;
  std::vector<Version> fences_;          // By group.
  std::vector<GroupBytes> group_bytes_;  // At the fences, by group.
  Shadow shadow_;
  uint64_t encoded_bytes_ = 0;
};

}  // namespace ldfs
