#include "lease/expiry_marker.h"

#include "common/log.h"

namespace ldfs {
namespace {

constexpr Duration kTimeout = 30s;
constexpr Duration kRetryDelay = 1s;

}  // namespace

ExpiryMarker::ExpiryMarker(Runtime runtime, const ClusterKey& cluster_key,
                           std::vector<std::string> manager_addresses,
                           std::function<bool()> is_discarded)
    : runtime_(runtime),
      client_options_{
          {std::move(manager_addresses), issue_credential(cluster_key, {.role = Role::kNode})}},
      file_{sign_capability(cluster_key, client_options_.config.credential.identity,
                            {.layout = kLayout, .can_write = true})},
      is_discarded_(std::move(is_discarded)) {}

Task<> ExpiryMarker::read_value() { return update_value(/*is_change=*/false); }

Task<> ExpiryMarker::change_value() { return update_value(/*is_change=*/true); }

Task<> ExpiryMarker::update_value(bool is_change) {
  value_.reset();
  while (true) {
    // A failed attempt may have stored its value, which a later leader may have given to clients.
    std::optional<uint64_t> new_value;
    if (is_change) new_value = runtime_.random.generate_uint64() % kMaxFileSize;
    const StatusOr<uint64_t> value = co_await access_file(new_value);
    if (value.ok()) value_ = *value;
    if (value.ok() || (get_errno(value.status()) == EIO && (!is_change || is_discarded_())))
      co_return;
    if (is_change) {
      log_warning("the locks of expired leases stay until group 0 is writable: {}",
                  get_message(value.status()));
    }
    co_await sleep_for(runtime_.clock, kRetryDelay);
  }
}

Task<StatusOr<uint64_t>> ExpiryMarker::access_file(std::optional<uint64_t> new_value) {
  Client client(runtime_, client_options_);
  LDFS_CO_RETURN_IF_ERROR(co_await client.prepare_file(file_.capability, /*is_created=*/false,
                                                       runtime_.clock.now() + kTimeout));
  if (!new_value) co_return co_await client.get_size(file_, {kTimeout});
  LDFS_CO_RETURN_IF_ERROR(co_await client.truncate(file_, *new_value, {kTimeout}));
  co_return *new_value;
}

}  // namespace ldfs
