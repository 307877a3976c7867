#include "manager/cluster_upgrader.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_join.h>

#include "common/log.h"
#include "transport/channel.h"
#include "transport/serve_request.h"

namespace ldfs {
namespace {

constexpr Duration kReleaseRequestTimeout = 2s;

}  // namespace

bool ClusterUpgrader::try_serve(const std::shared_ptr<ReplyChannel>& connection,
                                const Frame& frame) {
  if (frame.type == GetReleaseRequest::kType) {
    connection->send_reply(frame.request_id, context_.runtime.release);
    return true;
  }
  if (frame.type != UpgradeClusterRequest::kType) return false;
  tasks_.spawn(serve_request<UpgradeClusterRequest>(
      connection, frame, std::bind_front(&ClusterUpgrader::raise_level, this)));
  return true;
}

// A node may go back to an earlier release between its answer and the commit. It then stops serving
// when it sees the level, so the check only protects the cluster's availability.
Task<StatusOr<UpgradeClusterReply>> ClusterUpgrader::raise_level(UpgradeClusterRequest request) {
  while (true) {
    LDFS_CO_RETURN_IF_ERROR(co_await context_.store.verify_revision(0));
    const Revision revision = context_.get_state().map.get_revision();
    const FeatureLevel previous_level = context_.get_state().map.get_feature_level();
    const NodeReleases releases = co_await collect_releases();
    FeatureLevel level = std::max(previous_level, request.max_feature_level);
    for (const auto& [name, release] : releases) {
      if (release) level = std::max(level, release->max_feature_level);
    }
    if (level == previous_level) co_return UpgradeClusterReply{level, level};

    std::vector<std::string> obstacles;
    for (const auto& [name, release] : releases) {
      if (!release) {
        obstacles.push_back(name + " does not answer");
      } else if (release->max_feature_level < level) {
        obstacles.push_back(fmt::format("{} runs ldfs {}", name, release->version));
      }
    }
    if (!obstacles.empty()) {
      co_return make_error(EBUSY,
                           "the feature level stays at {}, because level {} needs every node: {}; "
                           "start these nodes with the new release, or remove them",
                           previous_level, level, absl::StrJoin(obstacles, ", "));
    }
    const Status status = co_await context_.store.commit(
        {.servers_unchanged_since = revision, .feature_level = level});
    if (get_errno(status) == ESTALE) continue;
    LDFS_CO_RETURN_IF_ERROR(status);
    log_info("raised the feature level from {} to {}", previous_level, level);
    co_await context_.monitor.poll_all_servers();  // It waits until they have the new map.
    co_return UpgradeClusterReply{previous_level, level};
  }
}

Task<ClusterUpgrader::NodeReleases> ClusterUpgrader::collect_releases() {
  const Credential credential =
      issue_credential(context_.options.cluster_key, {.role = Role::kServer});
  const std::vector<std::string> removed_names =
      context_.key_value_store.get_health().removed_managers;
  NodeReleases releases;
  std::vector<Task<StatusOr<Release>>> calls;
  std::deque<Channel> channels;
  for (const auto& [name, address] : context_.options.manager_addresses) {
    if (name == context_.options.name || absl::c_linear_search(removed_names, name)) continue;
    releases.emplace_back(name, std::nullopt);
    calls.push_back(channels.emplace_back(context_.runtime, address, credential)
                        .call(GetReleaseRequest{}, kReleaseRequestTimeout));
  }
  const std::vector<StatusOr<Release>> replies =
      co_await wait_for_all(context_.runtime.clock, std::move(calls));
  for (size_t index = 0; index < replies.size(); ++index) {
    if (replies[index].ok()) releases[index].second = *replies[index];
  }
  releases.emplace_back(context_.options.name, context_.runtime.release);

  co_await context_.monitor.poll_all_servers();
  for (const ServerView& server : context_.monitor.get_view()) {
    if (server.mode == ServerMode::kRemoved) continue;
    auto& [name, release] = releases.emplace_back(server.name, std::nullopt);
    if (server.is_answering()) release = server.heartbeat.release;
  }
  co_return releases;
}

}  // namespace ldfs
