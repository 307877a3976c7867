#include "common/status.h"

#include <absl/base/config.h>
#include <absl/strings/cord.h>

#include <cstdio>
#include <cstdlib>
#include <system_error>

namespace ldfs {
namespace {

constexpr const char* kErrnoPayloadKey = "errno";

}  // namespace

Status make_status(int error_number, const std::string& message) {
  Status status(absl::StatusCode::kUnknown, message);
  status.SetPayload(kErrnoPayloadKey, absl::Cord(std::to_string(error_number)));
  return status;
}

int get_errno(const Status& status) {
  if (status.ok()) return 0;
  const auto payload = status.GetPayload(kErrnoPayloadKey);
  return payload ? std::stoi(std::string(*payload)) : EIO;
}

std::string get_message(const Status& status) { return std::string(status.message()); }

Status add_context(const Status& status, const std::string& context) {
  if (status.ok()) return status;
  Status result = make_error(get_errno(status), "{}: {}", context, get_message(status));
  status.ForEachPayload([&](auto key, const absl::Cord& value) { result.SetPayload(key, value); });
  return result;
}

Status make_system_error(const std::string& context) {
  const int error_number = errno;
  return make_error(error_number, "{}: {}", context, std::generic_category().message(error_number));
}

void abort_on_failed_check(const char* file, int line, const char* condition,
                           const std::string& message) {
  fmt::print(stderr, "{}:{}: check failed: {} {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace ldfs

#ifdef ABSL_HAVE_THREAD_SANITIZER
// Copies of a Status share a reference count, which Abseil decrements in its uninstrumented
// library. ThreadSanitizer would then see no order between one thread's reads and another's
// deallocation.
void absl::Status::UnrefNonInlined(uintptr_t rep) {
  status_internal::StatusRep* const shared = RepToPointer(rep);
  if (shared->ref.fetch_sub(1, std::memory_order_acq_rel) == 1) delete shared;
}
#endif
