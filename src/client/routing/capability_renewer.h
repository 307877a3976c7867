#pragma once

#include "client/call_coalescer.h"
#include "client/metadata/manager_channel.h"
#include "protocol/encoding_messages.h"

namespace ldfs {

// Replaces the capabilities of writers whose files have been encoded since their open.
class CapabilityRenewer {
 public:
  CapabilityRenewer(Clock& clock, ManagerChannel& managers) : clock_(clock), managers_(managers) {}

  // Gives `capability` the signed part of its last renewal, if it has had one.
  void apply_renewal(Capability& capability) const {
    if (!renewals_.empty()) replace_signed_part(capability);
  }
  // `signature` is that of the capability before any renewal.
  Task<Status> renew_capability(Key signature, Capability capability, TimePoint deadline);

 private:
  void replace_signed_part(Capability& capability) const;

  Clock& clock_;
  ManagerChannel& managers_;
  std::map<Key, Capability> renewals_;  // By the original signature.
  CallCoalescer<Key, RenewCapabilityReply> requests_{clock_};
};

}  // namespace ldfs
