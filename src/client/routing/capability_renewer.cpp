#include "client/routing/capability_renewer.h"

#include "common/probe.h"

namespace ldfs {
namespace {

constexpr size_t kMaxRenewalCount = 4096;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

void CapabilityRenewer::replace_signed_part(Capability& capability) const {
  const auto found = renewals_.find(capability.signature);
  if (found == renewals_.end()) return;
  capability.encoding_generation = found->second.encoding_generation;
  capability.signature = found->second.signature;
  capability.received_layout = found->second.received_layout;
}

Task<Status> CapabilityRenewer::renew_capability(Key signature, Capability capability,
                                                 TimePoint deadline) {
  const uint32_t refused_generation = capability.encoding_generation;
  if (const auto found = renewals_.find(signature);
      found != renewals_.end() && found->second.encoding_generation > refused_generation) {
    co_return OkStatus();
  }
  hit_probe<"client.capability_renewed">();
  const RenewCapabilityRequest request{capability.get_signed_part()};
  const auto reply = co_await requests_.run_call(
      signature, deadline,
      [this, request](TimePoint end) { return managers_.call(request, end - clock_.now()); });
  // EACCES would promise that nothing was written.
  if (get_errno(reply.status()) == EACCES) co_return make_status(EIO, get_message(reply.status()));
  LDFS_CO_RETURN_IF_ERROR(add_context(reply.status(), "the file has been encoded since its open"));
  if (renewals_.size() >= kMaxRenewalCount) renewals_.clear();
  renewals_[signature] = reply->capability;
  if (reply->capability.encoding_generation <= refused_generation)
    co_await sleep_for(clock_, kRetryDelay);
  co_return OkStatus();
}

}  // namespace ldfs
