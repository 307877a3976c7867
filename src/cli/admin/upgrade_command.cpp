// `ldfs cluster upgrade`.
#include "cli/admin/admin_session.h"
#include "cli/commands.h"
#include "cli/json_output.h"
#include "protocol/upgrade_messages.h"

namespace ldfs::cli {
namespace {

Task<Status> upgrade_cluster(AdminSession& session, bool is_json) {
  const StatusOr<UpgradeClusterReply> reply =
      co_await session.call_manager(UpgradeClusterRequest{get_release().max_feature_level});
  LDFS_CO_RETURN_IF_ERROR(reply.status());
  if (is_json) {
    print_json({{"feature_level", reply->feature_level},
                {"previous_feature_level", reply->previous_level}});
  } else if (reply->feature_level == reply->previous_level) {
    fmt::print("the feature level is {}, the highest that the running nodes support\n",
               reply->feature_level);
  } else {
    fmt::print("raised the feature level from {} to {}\n", reply->previous_level,
               reply->feature_level);
  }
  co_return OkStatus();
}

}  // namespace

void add_upgrade_command(Command cluster) {
  Command command = cluster.add_command(
      "upgrade",
      "Raise the feature level once every node runs the new release; no node can go back then",
      "ldfs cluster upgrade");
  command.enable_json();
  command.set_action(make_admin_action(upgrade_cluster));
}

}  // namespace ldfs::cli
