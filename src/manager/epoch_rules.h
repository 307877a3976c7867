// The safety rules of an epoch change. They hold however many managers apply them at once.
#pragma once

#include "control/cluster_view.h"

namespace ldfs {

struct SealAnswer {
  Member sender;
  SealResult result;
};

// A removed server never can: its disk counts as lost whenever it is down, so the next change would
// not wait for it. A draining one needs a copy, since its disk may be discarded once it has none.
bool can_join_epoch(const GroupEntry& group, const ClusterView& view, ServerId server);
// Whether `group.epoch` can commit and confirm nothing more once `senders` have sealed it.
bool is_epoch_sealed(const GroupEntry& group, const std::vector<Member>& senders,
                     const ClusterView& view);
// The same for all epochs of `group`. Only a writable successor needs that: read-only epochs serve
// the same data, and each of their candidates proves that `group.write_epoch` cannot grow.
bool are_all_epochs_sealed(const GroupEntry& group, const std::vector<Member>& senders,
                           const ClusterView& view);
// Returns the `unsealed_primaries` of a read-only successor of `group`.
std::vector<Member> list_unsealed_primaries(const GroupEntry& group,
                                            const std::vector<Member>& senders,
                                            const ClusterView& view);
// Whether one of `senders` is sure to hold every committed record of `group.write_epoch`.
bool can_fix_end_index(const GroupEntry& group, const std::vector<Member>& senders,
                       const ClusterView& view);
// Whether `group.write_epoch` is marked as empty, and the holders may have all earlier data.
bool may_rebuild_from_holders(const GroupEntry& group, const ClusterView& view);

// Whether `group.write_epoch` has provably committed no record, and never will.
bool is_write_epoch_empty(const GroupEntry& group, const std::vector<SealAnswer>& answers);
// Returns the end index of `group.write_epoch` and the records that the new members must copy.
// Answers from other disks than those of `group.write_members` do not count.
TailCopy choose_tail(const GroupEntry& group, const std::vector<SealAnswer>& answers);
// Returns an index of `tail` above which `answers` prove that no record is or will be committed.
// Every sender was running before the first seal was sent.
uint64_t find_min_end_index(const TailCopy& tail, const std::vector<SealAnswer>& answers);
// Returns the senders that are complete and provably have every committed record.
std::vector<Member> list_read_only_candidates(const GroupEntry& group,
                                              const std::vector<SealAnswer>& answers,
                                              const ClusterView& view);

std::vector<Member> list_senders(const std::vector<SealAnswer>& answers);

// Both keep `group.revision`, on which the change is conditional.
GroupEntry make_read_only_successor(GroupEntry group, const std::vector<Member>& members);
GroupEntry make_writable_successor(GroupEntry group, const std::vector<Member>& members,
                                   uint64_t end_index);

}  // namespace ldfs
