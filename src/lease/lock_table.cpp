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
  if (const auto number = waiter_numbers.extract(owner)) waiters.erase(number.mapped());
  if (upgrading_owner == owner) upgrading_owner.reset();
}

void LockTable::reclaim_lock(LeaseId lease, const LockKey& key, LockMode mode) {
  if (mode == kUnlocked) return;
  hit_probe<"lease.lock_reclaimed">();
  FileLocks& file = files_[{key.inode, key.kind}];
  if (file.can_grant({lease, key.owner}, mode)) file.set_mode({lease, key.owner}, mode);
}

LockResult LockTable::update_lock(LeaseId lease, const LockUpdate& update) {
  const auto position = files_.try_emplace({update.key.inode, update.key.kind}).first;
  FileLocks& file = position->second;
  const Owner owner{lease, update.key.owner};
  const LockMode previous_mode = file.get_mode(owner);
  LockResult result = LockResult::kRefused;
  if (update.held <= previous_mode) {
    result = apply_request(file, owner, update.held, update.requested);
  } else {
    apply_request(file, owner, kUnlocked, kUnlocked);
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
  if (file.holders.empty()) files_.erase(position);
  return result;
}

LockMode LockTable::find_other_mode(LeaseId lease, const LockKey& key) const {
  const auto found = files_.find({key.inode, key.kind});
  return found == files_.end() ? kUnlocked : found->second.find_other_mode({lease, key.owner});
}

LockResult LockTable::apply_request(FileLocks& file, const Owner& owner, LockMode held,
                                    LockMode requested) {
  if (file.can_grant(owner, requested)) {
    file.remove_waiter(owner);
    file.set_mode(owner, requested);
    return LockResult::kGranted;
  }
  file.set_mode(owner, held);
  if (file.upgrading_owner == owner) file.upgrading_owner.reset();
  if (held != kUnlocked) {
    if (file.upgrading_owner) return LockResult::kDeadlock;
    file.upgrading_owner = owner;
  }
  const auto number = file.waiter_numbers.try_emplace(owner, next_waiter_number_++).first;
  file.waiters[number->second] = {owner, requested};
  return LockResult::kQueued;
}

void LockTable::grant_waiters(FileLocks& file, InodeId inode, LockKind kind) {
  for (auto position = file.waiters.begin(); position != file.waiters.end();) {
    const Waiter waiter = (position++)->second;
    if (!file.can_grant(waiter.owner, waiter.mode)) continue;
    hit_probe<"lease.waiter_granted">();
    file.remove_waiter(waiter.owner);
    file.set_mode(waiter.owner, waiter.mode);
    on_grant_(waiter.owner.first, {inode, kind, waiter.owner.second});
    if (waiter.mode == kExclusive) return;
  }
}

}  // namespace ldfs
