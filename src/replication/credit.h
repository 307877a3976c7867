// The two ends of the credit protocol of one replication connection (protocol/peer_messages.h).
#pragma once

#include <optional>

#include "protocol/peer_messages.h"

namespace ldfs {

enum class Admission : uint8_t {
  kAdmitted,
  kWaiting,     // Credit is on its way.
  kReclaiming,  // Space is on its way.
  kFull,
};

// How much of a full store's reserve a tombstone may use. Each value leaves a part to the next.
enum class ReserveUse : uint8_t {
  kLimited,  // It starts a transaction that frees no space.
  kFreeing,  // It starts one that does, or takes no space permanently.
  kEnding,   // It ends a transaction, whose file is unreadable until then.
};

// The primary's end.
class CreditBalance {
 public:
  bool has_grant() const { return grant_.has_value(); }
  Admission check_admission(uint64_t cost, bool is_system_record = false) const;
  bool is_reserve_exhausted(ReserveUse use) const {
    if (!grant_) return false;
    if (use == ReserveUse::kEnding) return grant_->is_log_full;
    return grant_->is_reserve_exhausted || (use == ReserveUse::kLimited && grant_->is_reserve_low);
  }
  // Tombstones, records of system inodes and repeated records may overdraw the balance.
  void spend(uint64_t cost) { spent_ += cost; }

  // Each of these returns a message to send, if one is due.
  std::optional<RequestCredit> apply_grant(const CreditGrant& grant);
  std::optional<RequestCredit> request_credit(uint64_t cost);

 private:
  uint64_t get_unused_bytes() const;
  RequestCredit return_unused(uint64_t needed_bytes);

  std::optional<CreditGrant> grant_;
  uint64_t spent_ = 0;
  bool is_request_pending_ = false;
};

// What a backup has granted to all of its connections.
struct CreditPool {
  uint64_t window_bytes = 0;   // The limit on granted and not yet durable bytes.
  uint64_t granted_bytes = 0;  // Unused credit, and records that the store does not have yet.
  uint64_t account_count = 0;

  uint64_t get_ungranted_bytes(uint64_t available_bytes) const;
  // Whether some account has excess credit, which its recall will return.
  bool has_excess(uint64_t available_bytes) const { return granted_bytes > available_bytes / 2; }
};

// The backup's end. Its unused credit returns to the pool on destruction.
class CreditAccount {
 public:
  explicit CreditAccount(CreditPool& pool);
  CreditAccount(const CreditAccount&) = delete;
  CreditAccount& operator=(const CreditAccount&) = delete;
  ~CreditAccount();

  // A record has arrived, or the primary has returned credit.
  void note_spent(uint64_t bytes);
  // Takes the unused credit back without the primary's consent.
  void revoke_unused();
  // The space that the pool has set aside for this account.
  uint64_t get_reserved_bytes() const { return get_unused_bytes() + held_bytes_; }
  // A record that has arrived keeps its space in the pool until it is passed to the store.
  void hold_space(uint64_t cost);
  void release_space(uint64_t cost);
  // A record occupies memory from start_write() to finish_write().
  void start_write(uint64_t cost) { unsynced_bytes_ += cost; }
  void finish_write(uint64_t cost) { unsynced_bytes_ -= cost; }

  // Raises the credit to this account's share of the store's `available_bytes` and of the window,
  // or to `needed_bytes` if that is more.
  CreditGrant grant(uint64_t available_bytes, bool is_reclaiming, uint64_t needed_bytes);
  // Whether the account has far more than its share, which it got when there was more space.
  bool has_excess(uint64_t available_bytes) const;

 private:
  uint64_t get_unused_bytes() const;
  uint64_t get_space_share(uint64_t available_bytes) const;

  CreditPool& pool_;
  uint64_t limit_ = 0;
  uint64_t spent_ = 0;
  uint64_t held_bytes_ = 0;
  uint64_t unsynced_bytes_ = 0;
};

}  // namespace ldfs
