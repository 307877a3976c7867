#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/namespace_messages.h"
#include "runtime/clock.h"

namespace ldfs {

// Lets the ranks of a collective open share one request to a manager.
//
// A grant is a file name that holds the manager's reply to the first rank, signed with the mount's
// credential. For a short time, a process with the same uid and gids can open that name in any
// directory of any mount with that credential. It is longer than NAME_MAX, and so never hides a
// file.
class OpenGrants {
 public:
  OpenGrants(Clock& clock, const Key& secret) : clock_(clock), secret_(secret) {}

  static bool is_grant(std::string_view name);
  std::string issue_grant(OpenReply opened, const User& user) const;
  // Answers the lookup of a grant. Fails with ENOENT unless it is valid for this mount and `user`.
  StatusOr<Attributes> present_grant(std::string_view name, pid_t thread_id, const User& user);
  // Answers the thread's open that follows, if the grant has the rights that it asks for.
  std::optional<OpenReply> redeem_grant(pid_t thread_id, uint32_t uid, const Location& location,
                                        const OpenParameters& parameters);
  // When this mount first redeemed the grant that it has redeemed last. The collective open had
  // then started on all ranks.
  TimePoint get_first_redemption_time() const { return first_redemption_time_; }

 private:
  struct Grant {
    OpenReply opened;
    uint32_t uid = 0;
    Key user_digest{};       // The gids themselves may not fit into a name.
    Duration expiry_time{};  // Since the Unix epoch.
    Key signature{};
  };

  Key compute_signature(const Grant& grant) const;
  Key compute_user_digest(const User& user) const;
  bool is_expired(const Grant& grant) const;

  Clock& clock_;
  Key secret_;
  absl::flat_hash_map<pid_t, Grant> presented_grants_;
  Key redeemed_signature_{};
  TimePoint first_redemption_time_;
};

}  // namespace ldfs
