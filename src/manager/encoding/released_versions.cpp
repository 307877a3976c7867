#include "manager/encoding/released_versions.h"

#include <numeric>

#include "common/probe.h"

namespace ldfs {
namespace {

constexpr int kMaxAttempts = 50;
constexpr Duration kRetryDelay = 100ms;

Task<Status> query_version(EncodingContext& context, GroupTarget target, uint32_t generation,
                           Version& version) {
  const auto reply = co_await context.call_primary(GetEncodingFenceRequest{target});
  LDFS_CO_RETURN_IF_ERROR(reply.status());
  if (reply->generation < generation) {
    co_return make_error(EIO, "group {} has lost its reference to shadow {} during the encoding",
                         target.group, generation);
  }
  version = reply->fence;
  co_return OkStatus();
}

ReleasedVersions raise_versions(ReleasedVersions released, std::span<const Version> versions) {
  released.versions.resize(std::max(released.versions.size(), versions.size()));
  for (size_t group = 0; group < versions.size(); ++group)
    released.versions[group] = std::max(released.versions[group], versions[group]);
  return released;
}

}  // namespace

Task<Status> store_released_versions(EncodingContext& context, FileLayout layout,
                                     uint32_t generation) {
  ManagerContext& manager = context.get_manager();
  const PlacementState& state = manager.get_state();
  std::vector<Version> versions(layout.group_count);
  std::vector<GroupId> groups(layout.group_count);
  std::iota(groups.begin(), groups.end(), 0);
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    LDFS_CO_RETURN_IF_ERROR(co_await run_for_each(
        context.get_clock(), groups.size(), kMaxSmallRequests, [&](size_t index) {
          return query_version(context, {groups[index], layout}, generation,
                               versions[groups[index]]);
        }));
    Task<Status> commit =
        manager.store.commit({.released = raise_versions(state.released, versions)});
    if ((co_await std::move(commit)).ok()) {
      // An epoch that has ended before this commit may have ended below its version.
      std::erase_if(groups, [&](GroupId group) {
        return state.map.get_groups()[group].epoch == versions[group].epoch;
      });
      if (groups.empty()) co_return OkStatus();
    }
    hit_probe<"manager.released_versions_stored_again">();
    co_await sleep_for(context.get_clock(), kRetryDelay);
  }
  co_return make_error(EAGAIN, "the released versions of {} groups could not be stored",
                       groups.size());
}

}  // namespace ldfs
