#include "lease/lock_table.h"

#include "common/probe.h"

namespace ldfs {

using enum LockMode;

LockMode LockTable::FileLocks::get_mode(const Owner& owner) const {
  const auto found = holders.find(owner);
  return found == holders.end() ? kUnlocked : found->second;
}

LockMode LockTable::FileLocks::find_other_mode(const Owner& owner) const {
  for (const auto& [holder, mode] : holders) {
    if (holder != owner) return mode;
  }
  return kUnlocked;
}

bool LockTable::FileLocks::can_grant(const Owner& owner, LockMode mode) const {
  return !are_conflicting(mode, find_other_mode(owner));
}

void LockTable::FileLocks::set_mode(const Owner& owner, LockMode mode) {
  if (mode == kUnlocked) {
    holders.erase(owner);
  } else {
    holders[owner] = mode;
  }
}

void LockTable::FileLocks::remove_waiter(const Owner& owner) {
  if (const auto number = waiter_numbers.extract(owner)) waiters.erase({number.mapped(), owner});
  if (upgrading_owner == owner) upgrading_owner.reset();
}

void LockTable::reclaim_lock(LeaseId lease, const LockKey& key, LockMode mode) {
  if (mode == kUnlocked) return;
  hit_probe<"lease.lock_reclaimed">();
  FileLocks& file = files_[{key.inode, key.kind}];
  if (file.can_grant({lease, key.owner}, mode)) file.set_mode({lease, key.owner}, mode);
}

LockReply LockTable::update_lock(LeaseId lease, const LockUpdate& update) {
  const auto position = files_.try_emplace({update.key.inode, update.key.kind}).first;
  FileLocks& file = position->second;
  const Owner owner{lease, update.key.owner};
  const LockMode previous_mode = file.get_mode(owner);
  LockResult result = LockResult::kRefused;
  if (update.held <= previous_mode) {
    result = apply_request(file, owner, update);
  } else {
    apply_request(file, owner, {update.key});
  }
  file.closing_owners.erase(owner);
  const size_t other_holder_count = file.holders.size() - file.holders.count(owner);
  if (result == LockResult::kQueued && file.closing_owners.size() == other_holder_count) {
    result = LockResult::kClosing;
  }
  if (update.is_closing && file.holders.contains(owner)) file.closing_owners.insert(owner);
  // With two holders left, all waiters are exclusive and still conflict.
  if (file.get_mode(owner) < previous_mode && file.holders.size() < 2) {
    grant_waiters(file, update.key.inode, update.key.kind);
  }
  const auto waiter = file.waiter_numbers.find(owner);
  const LockReply reply{result, waiter == file.waiter_numbers.end() ? 0 : waiter->second};
  if (file.holders.empty()) files_.erase(position);
  return reply;
}

LockMode LockTable::find_other_mode(LeaseId lease, const LockKey& key) const {
  const auto found = files_.find({key.inode, key.kind});
  return found == files_.end() ? kUnlocked : found->second.find_other_mode({lease, key.owner});
}

LockResult LockTable::apply_request(FileLocks& file, const Owner& owner, const LockUpdate& update) {
  const LockMode held = update.held;
  const LockMode requested = update.requested;
  if (file.can_grant(owner, requested)) {
    file.remove_waiter(owner);
    file.set_mode(owner, requested);
    return LockResult::kGranted;
  }
  file.set_mode(owner, held);
  if (file.upgrading_owner == owner) file.upgrading_owner.reset();
  if (held != kUnlocked) {
    if (file.upgrading_owner) return LockResult::kDeadlock;
    if (update.waits) file.upgrading_owner = owner;
  }
  const uint64_t number = file.waiter_numbers
                              .try_emplace(owner, update.waiter_number != 0 ? update.waiter_number
                                                                            : next_waiter_number_)
                              .first->second;
  next_waiter_number_ = std::max(next_waiter_number_, number + 1);
  file.waiters[{number, owner}] = requested;
  return LockResult::kQueued;
}

void LockTable::grant_waiters(FileLocks& file, InodeId inode, LockKind kind) {
  for (auto position = file.waiters.begin(); position != file.waiters.end();) {
    const Owner owner = position->first.second;
    const LockMode mode = (position++)->second;
    if (!file.can_grant(owner, mode)) continue;
    hit_probe<"lease.waiter_granted">();
    file.remove_waiter(owner);
    file.set_mode(owner, mode);
    on_grant_(owner.first, {inode, kind, owner.second});
    if (mode == kExclusive) return;
  }
}

}  // namespace ldfs
