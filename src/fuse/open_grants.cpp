#include "fuse/open_grants.h"

#include <absl/strings/escaping.h>

#include <climits>

#include "preload/protocol.h"
#include "protocol/cryptography.h"

namespace ldfs {
namespace {

constexpr std::string_view kPrefix = ".ldfs-grant-";
constexpr size_t kMaxGrantSize = (sizeof(preload::OpenGrant::name) - 1 - kPrefix.size()) * 3 / 4;
// A rank that is later, or whose node's clock differs by more, opens the file by its path.
constexpr Duration kGrantLifetime = 5s;

}  // namespace

bool OpenGrants::is_grant(std::string_view name) {
  return name.size() > NAME_MAX && name.starts_with(kPrefix);
}

std::string OpenGrants::issue_grant(OpenReply opened, const User& user) const {
  opened.capability = opened.capability.get_signed_part();  // Each rank's mount sets the rest.
  opened.attributes.access_acl.clear();  // It would not fit, and a mount does not use it.
  Grant grant{std::move(opened), user.uid, compute_user_digest(user),
              clock_.get_wall_time().time_since_epoch() + kGrantLifetime};
  grant.signature = compute_signature(grant);
  // The fields that a later manager adds to the capability may not fit. The truncated grant is then
  // invalid, and the other ranks open the file by its path.
  return std::string(kPrefix) + absl::WebSafeBase64Escape(encode(grant).substr(0, kMaxGrantSize));
}

StatusOr<Attributes> OpenGrants::present_grant(std::string_view name, pid_t thread_id,
                                               const User& user) {
  const std::string digits(name.substr(kPrefix.size()));
  std::string bytes;
  // The decoder ignores padding and the unused bits of the last digit.
  if (!absl::WebSafeBase64Unescape(digits, &bytes) || absl::WebSafeBase64Escape(bytes) != digits)
    bytes.clear();
  const StatusOr<Grant> grant = decode<Grant>(bytes);
  if (!grant.ok() || !are_keys_equal(grant->signature, compute_signature(*grant)) ||
      grant->user_digest != compute_user_digest(user) || is_expired(*grant)) {
    return make_error(ENOENT, "the grant has expired, or is for another credential or user");
  }
  absl::erase_if(presented_grants_, [&](const auto& entry) { return is_expired(entry.second); });
  presented_grants_.insert_or_assign(thread_id, *grant);
  return grant->opened.attributes;
}

std::optional<OpenReply> OpenGrants::redeem_grant(pid_t thread_id, uint32_t uid,
                                                  const Location& location,
                                                  const OpenParameters& parameters) {
  const auto entry = presented_grants_.extract(thread_id);
  if (!entry || entry.mapped().uid != uid || is_expired(entry.mapped())) return std::nullopt;
  const OpenReply& opened = entry.mapped().opened;
  const Capability& capability = opened.capability;
  if (location != Location{.base = capability.layout.inode} ||
      parameters.can_read != capability.can_read || parameters.can_write != capability.can_write) {
    return std::nullopt;
  }
  if (std::exchange(redeemed_signature_, entry.mapped().signature) != entry.mapped().signature)
    first_redemption_time_ = clock_.now();
  return opened;
}

Key OpenGrants::compute_signature(const Grant& grant) const {
  return sign_values(secret_, "open grant", grant.opened, grant.uid, grant.user_digest,
                     grant.expiry_time);
}

Key OpenGrants::compute_user_digest(const User& user) const {
  return sign_values(secret_, "open grant user", user);
}

bool OpenGrants::is_expired(const Grant& grant) const {
  const Duration remaining_time = grant.expiry_time - clock_.get_wall_time().time_since_epoch();
  return remaining_time < 0s || remaining_time > 2 * kGrantLifetime;
}

}  // namespace ldfs
