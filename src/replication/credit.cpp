#include "replication/credit.h"

#include <algorithm>

namespace ldfs {
namespace {

// More than any record costs. Capping CreditGrant::obtainable_bytes here keeps it constant, and
// idle connections silent, while space is plentiful.
constexpr uint64_t kMaxObtainableBytes = 2 * uint64_t{kMaxStripeSize};

}  // namespace

uint64_t CreditBalance::get_unused_bytes() const {
  return grant_ ? subtract_saturating(grant_->limit, spent_) : 0;
}

Admission CreditBalance::check_admission(uint64_t cost, bool is_system_record) const {
  if (cost <= get_unused_bytes()) return Admission::kAdmitted;
  if (!grant_ || cost <= grant_->obtainable_bytes) return Admission::kWaiting;
  if (is_system_record && cost <= grant_->system_bytes) return Admission::kAdmitted;
  return grant_->is_reclaiming ? Admission::kReclaiming : Admission::kFull;
}

RequestCredit CreditBalance::return_unused(uint64_t needed_bytes) {
  const uint64_t returned_bytes = get_unused_bytes();
  spent_ += returned_bytes;
  is_request_pending_ = true;
  return {returned_bytes, needed_bytes};
}

std::optional<RequestCredit> CreditBalance::apply_grant(const CreditGrant& grant) {
  grant_ = grant;
  is_request_pending_ = false;
  if (!grant.is_recalled) return std::nullopt;
  return return_unused(0);
}

std::optional<RequestCredit> CreditBalance::request_credit(uint64_t cost) {
  if (!grant_ || is_request_pending_ || cost > grant_->obtainable_bytes) return std::nullopt;
  return return_unused(cost);
}

uint64_t CreditPool::get_ungranted_bytes(uint64_t available_bytes) const {
  return subtract_saturating(available_bytes, granted_bytes);
}

CreditAccount::CreditAccount(CreditPool& pool) : pool_(pool) { ++pool_.account_count; }

CreditAccount::~CreditAccount() {
  --pool_.account_count;
  pool_.granted_bytes -= get_reserved_bytes();
}

uint64_t CreditAccount::get_unused_bytes() const { return subtract_saturating(limit_, spent_); }

// All accounts together get a quarter of the space, so that idle ones never make the store look
// full.
uint64_t CreditAccount::get_space_share(uint64_t available_bytes) const {
  return available_bytes / (4 * pool_.account_count);
}

void CreditAccount::note_spent(uint64_t bytes) {
  pool_.granted_bytes -= std::min(bytes, get_unused_bytes());
  spent_ += bytes;
}

void CreditAccount::revoke_unused() {
  pool_.granted_bytes -= get_unused_bytes();
  limit_ = std::min(limit_, spent_);
}

void CreditAccount::hold_space(uint64_t cost) {
  held_bytes_ += cost;
  pool_.granted_bytes += cost;
}

void CreditAccount::release_space(uint64_t cost) {
  held_bytes_ -= cost;
  pool_.granted_bytes -= cost;
}

CreditGrant CreditAccount::grant(uint64_t available_bytes, bool is_reclaiming,
                                 uint64_t needed_bytes) {
  const uint64_t unused_bytes = get_unused_bytes();
  const uint64_t obtainable_bytes = unused_bytes + pool_.get_ungranted_bytes(available_bytes);
  const uint64_t window_share =
      subtract_saturating(pool_.window_bytes / pool_.account_count, unsynced_bytes_);
  uint64_t target = std::min({window_share, get_space_share(available_bytes), obtainable_bytes});
  if (needed_bytes <= obtainable_bytes) target = std::max(target, needed_bytes);
  if (target > unused_bytes) {
    pool_.granted_bytes += target - unused_bytes;
    limit_ = spent_ + target;
  }
  const bool is_plentiful = obtainable_bytes >= kMaxObtainableBytes;
  return {limit_, std::min(obtainable_bytes, kMaxObtainableBytes), is_reclaiming && !is_plentiful};
}

bool CreditAccount::has_excess(uint64_t available_bytes) const {
  return get_unused_bytes() > 2 * get_space_share(available_bytes);
}

}  // namespace ldfs
