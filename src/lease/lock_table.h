#pragma once

#include <absl/functional/any_invocable.h>

#include <map>
#include <optional>
#include <set>

#include "protocol/lease_messages.h"

namespace ldfs {

// The whole-file locks of all leases. Waiters get a lock in arrival order, but as on Linux, a
// request that conflicts with no holder passes them.
class LockTable {
 public:
  using GrantHandler = absl::AnyInvocable<void(LeaseId, const LockKey&)>;

  // `on_grant` runs when a queued request of the lease is granted. It must not call the table.
  explicit LockTable(GrantHandler on_grant) : on_grant_(std::move(on_grant)) {}

  // Restores a lock of an earlier term, unless it conflicts.
  void reclaim_lock(LeaseId lease, const LockKey& key, LockMode mode);
  // Replaces the owner's previous request. After kRefused the owner has no lock. A request that is
  // not queued yet gets a nonzero `waiter_number` as its position.
  LockReply update_lock(LeaseId lease, const LockUpdate& update);
  // Returns the strongest lock of the other owners.
  LockMode find_other_mode(LeaseId lease, const LockKey& key) const;

 private:
  using Owner = std::pair<LeaseId, uint64_t>;

  // The locks of one kind on one file.
  struct FileLocks {
    std::map<Owner, LockMode> holders;  // One exclusive holder, or any number of shared ones.
    std::set<Owner> closing_owners;     // Those with LockUpdate::is_closing. All are holders.
    std::map<std::pair<uint64_t, Owner>, LockMode> waiters;  // By number.
    std::map<Owner, uint64_t> waiter_numbers;
    std::optional<Owner> upgrading_owner;  // The holder that blocks in an upgrade.

    LockMode get_mode(const Owner& owner) const;
    LockMode find_other_mode(const Owner& owner) const;
    bool can_grant(const Owner& owner, LockMode mode) const;
    void set_mode(const Owner& owner, LockMode mode);
    void remove_waiter(const Owner& owner);
  };

  LockResult apply_request(FileLocks& file, const Owner& owner, const LockUpdate& update);
  void grant_waiters(FileLocks& file, InodeId inode, LockKind kind);

  GrantHandler on_grant_;
  std::map<std::pair<InodeId, LockKind>, FileLocks> files_;
  uint64_t next_waiter_number_ = 1;
};

}  // namespace ldfs
