// `ldfs credential issue` and `ldfs credential rotate-keys`.
#include <absl/strings/numbers.h>
#include <grp.h>
#include <pwd.h>

#include <climits>

#include "cli/admin/revoke_command.h"
#include "cli/commands.h"
#include "cli/loop_action.h"
#include "common/local_file.h"
#include "common/units.h"
#include "node/deployment.h"

namespace ldfs::cli {
namespace {

struct IssueArguments {
  std::string role = "user";
  std::string user_name;
  uint32_t uid = 0;
  std::vector<std::string> gids;
  std::string expiry;
  std::string output_path;
};

StatusOr<Identity> look_up_user(const std::string& name) {
  const passwd* user = getpwnam(name.c_str());
  if (user == nullptr) return make_error(ENOENT, "no user is named {:?}", name);
  Identity identity{.uid = user->pw_uid, .gids = std::vector<uint32_t>(NGROUPS_MAX)};
  int count = NGROUPS_MAX;
  getgrouplist(name.c_str(), user->pw_gid, identity.gids.data(), &count);
  identity.gids.resize(count);
  return identity;
}

StatusOr<Identity> make_identity(const IssueArguments& arguments, bool has_uid) {
  const bool has_name = !arguments.user_name.empty();
  const bool has_gids = !arguments.gids.empty();
  if (arguments.role != "user") {
    if (has_name || has_uid || has_gids) {
      return make_usage_error("--user, --uid and --gid apply only to --role user");
    }
    return Identity{.role = arguments.role == "node" ? Role::kNode : Role::kAdmin, .gids = {0}};
  }
  if (has_name && !has_uid && !has_gids) return look_up_user(arguments.user_name);
  if (has_name || !has_uid || !has_gids) {
    return make_usage_error("give either --user, or --uid and --gid");
  }
  Identity identity{.uid = arguments.uid};
  for (const std::string& gid : arguments.gids) {
    if (!absl::SimpleAtoi(gid, &identity.gids.emplace_back())) {
      return make_usage_error(fmt::format("--gid: {:?} is not a group id", gid));
    }
  }
  return identity;
}

StatusOr<Duration> parse_expiry_time(const std::string& text, Duration now) {
  const StatusOr<Duration> lifetime = parse_duration(text);
  const Duration time = lifetime.ok() ? now + *lifetime : parse_time(text).value_or(0s);
  if (time > now) return std::chrono::ceil<std::chrono::seconds>(time);
  return make_usage_error(
      fmt::format("--expires: {:?} is neither a duration such as 90d, nor a future time such as {}",
                  text, format_time(now + std::chrono::days(90))));
}

Status write_client_config(const GlobalOptions& options, const Identity& identity,
                           const std::string& output_path, Random& random) {
  if (!identity.is_valid()) {
    return make_error(EINVAL, "a credential has at most {} gids", kMaxCredentialGids);
  }
  const StatusOr<ClusterConfig> cluster = load_cluster_config_beside(options.config_path);
  if (!cluster.ok()) return cluster.status();
  const ClientConfig config = issue_client_config(*cluster, identity, random);
  const std::string contents = format_client_config(config);
  if (output_path.empty()) {
    fmt::print("{}", contents);
    return OkStatus();
  }
  if (std::filesystem::exists(output_path)) {
    return make_error(EEXIST, "{:?} already exists", output_path);
  }
  LDFS_RETURN_IF_ERROR(write_private_file(output_path, contents));
  fmt::print("issued credential {:016x}\n", config.credential.identity.credential_id);
  return OkStatus();
}

void add_issue_command(Command credential) {
  Command command = credential.add_command(
      "issue",
      "Write a client configuration with a new credential; needs cluster.key in "
      "the directory of --config",
      "ldfs --config site/client.toml credential issue --user alice --expires 90d -o alice.toml\n"
      "ldfs --config site/client.toml credential issue --role node --output node.toml");
  auto& arguments = command.create_arguments<IssueArguments>();
  command
      .add_option("--role", &arguments.role,
                  "user: one user; node: any user, for a mount; admin: also changes the cluster")
      .set_choices({"user", "node", "admin"});
  command.add_option("--user", &arguments.user_name, "Takes the uid and gids of this local user")
      .set_value_name("NAME");
  const Option uid = command.add_option("--uid", &arguments.uid, "The user id");
  command
      .add_option("--gid", &arguments.gids, "A group id; repeat it, with the primary group first")
      .set_value_name("N");
  const Option expiry =
      command
          .add_option("--expires", &arguments.expiry,
                      "A duration such as 90d, a date, or an RFC 3339 time (default: never)")
          .set_value_name("WHEN");
  command.add_option("-o,--output", &arguments.output_path, "A new file (default: standard output)")
      .set_value_name("FILE");
  command.set_action(
      make_loop_action([&arguments, uid, expiry](EventLoop& loop, const GlobalOptions& options) {
        StatusOr<Identity> identity = make_identity(arguments, uid.is_given());
        if (!identity.ok()) return identity.status();
        if (expiry.is_given()) {
          const StatusOr<Duration> time = parse_expiry_time(
              arguments.expiry, loop.get_runtime().clock.get_wall_time().time_since_epoch());
          if (!time.ok()) return time.status();
          identity->expiry_time = *time;
        }
        return write_client_config(options, *identity, arguments.output_path,
                                   loop.get_runtime().random);
      }));
}

void add_rotate_command(Command credential) {
  Command command = credential.add_command(
      "rotate-keys",
      "Replace the keys and certificates of a stopped cluster, which invalidates every credential",
      "ldfs credential rotate-keys site");
  auto& directory = command.create_arguments<std::string>();
  command.add_option("DIR", &directory, "The directory of `ldfs cluster init` or `ldfs cluster up`")
      .set_required();
  command.set_action(make_loop_action([&directory](EventLoop& loop, const GlobalOptions&) {
    LDFS_RETURN_IF_ERROR(rotate_keys(directory, loop.get_runtime().random));
    fmt::print(
        "wrote new keys; copy each node's directory to its host, start the nodes, and issue new "
        "credentials\n");
    return OkStatus();
  }));
}

}  // namespace

void add_credential_commands(Command root) {
  const Command credential =
      root.add_command("credential", "Issue and revoke credentials, and rotate the cluster's keys",
                       "ldfs --config site/client.toml credential issue --user alice");
  add_issue_command(credential);
  add_revoke_command(credential);
  add_rotate_command(credential);
}

}  // namespace ldfs::cli
