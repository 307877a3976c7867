#include "protocol/refusal.h"

#include <absl/strings/cord.h>

namespace ldfs {
namespace {

constexpr const char* kRefusalPayloadKey = "refusal";

int get_equivalent_errno(Refusal refusal) {
  switch (refusal) {
    case Refusal::kNotPrimary:
    case Refusal::kInterrupted:
      return EREMOTE;
    case Refusal::kBusy:
    case Refusal::kCapabilityOutdated:
      return EAGAIN;
    case Refusal::kCorruptPayload:
      return EBADMSG;
    case Refusal::kServerStopped:
      return ECONNRESET;
    case Refusal::kConditionFailed:
      return EEXIST;
  }
  return EPROTO;  // The value came from a peer.
}

}  // namespace

Status make_refusal_status(Refusal refusal, const std::string& message) {
  Status status = make_status(get_equivalent_errno(refusal), message);
  status.SetPayload(kRefusalPayloadKey, absl::Cord(std::string(1, static_cast<char>(refusal))));
  return status;
}

std::optional<Refusal> find_refusal(const Status& status) {
  const auto payload = status.GetPayload(kRefusalPayloadKey);
  if (!payload) return std::nullopt;
  return static_cast<Refusal>((*payload)[0]);
}

}  // namespace ldfs
