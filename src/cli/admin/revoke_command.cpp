// `ldfs credential revoke`.
#include "cli/admin/revoke_command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "cli/admin/admin_session.h"
#include "protocol/revocation_messages.h"

namespace ldfs::cli {
namespace {

constexpr size_t kIdDigitCount = 16;
constexpr Duration kManagerTimeout = 5s;

Task<Status> revoke_credential(AdminSession& session, std::string id_text) {
  RevokeCredentialRequest request;
  if (id_text.size() != kIdDigitCount || !std::ranges::all_of(id_text, absl::ascii_isxdigit) ||
      !absl::SimpleHexAtoi(id_text, &request.credential_id) || !request.is_valid()) {
    co_return make_usage_error(fmt::format(
        "ID is {:?}; expected the {} hexadecimal digits of `id` in a client configuration", id_text,
        kIdDigitCount));
  }
  const ClientConfig& config = session.get_config();
  if (session.get_role() == Role::kAdmin &&
      request.credential_id == config.credential.identity.credential_id) {
    co_return make_error(EINVAL,
                         "a credential cannot revoke itself; run `ldfs credential issue --role "
                         "admin`, and pass the new file as --config");
  }
  StatusOr<RevokeCredentialReply> reply = co_await session.call_manager(request);
  if (!reply.ok()) co_return reply.status();

  // The other managers would read the revocation from etcd only within a second.
  std::vector<Task<StatusOr<RevokeCredentialReply>>> calls;
  calls.reserve(config.manager_addresses.size());
  for (const std::string& address : config.manager_addresses) {
    calls.push_back(session.connect(address)->call(request, kManagerTimeout));
  }
  const auto replies = co_await wait_for_all(session.get_clock(), std::move(calls));
  std::vector<std::string> unreached_nodes = std::move(reply->unreached_servers);
  for (size_t index = 0; index < replies.size(); ++index) {
    if (replies[index].ok()) continue;
    unreached_nodes.push_back("the manager at " + config.manager_addresses[index]);
  }
  fmt::print("credential {:016x} is revoked\n", request.credential_id);
  if (!unreached_nodes.empty()) {
    fmt::print("these nodes do not answer, and learn it when they return: {}\n",
               fmt::join(unreached_nodes, ", "));
  }
  co_return OkStatus();
}

}  // namespace

void add_revoke_command(Command credential) {
  Command command = credential.add_command(
      "revoke",
      "End a credential's connections, and refuse it from now on; needs an admin credential",
      "ldfs credential revoke 5f0c2a9be1d47733");
  auto& id = command.create_arguments<std::string>();
  command.add_option("ID", &id, "The `id` in the credential's client configuration").set_required();
  command.set_action(make_admin_action(
      [&id](AdminSession& session, bool /*is_json*/) { return revoke_credential(session, id); }));
}

}  // namespace ldfs::cli
