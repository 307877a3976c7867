#include "manager/journal/generation_context.h"

#include <absl/algorithm/container.h>

namespace ldfs {

std::vector<std::string> list_voter_names(const ManagerContext& context) {
  const std::vector<std::string> removed_names =
      context.key_value_store.get_health().removed_managers;
  std::vector<std::string> names{context.options.name};
  for (const auto& [name, address] : context.options.manager_addresses) {
    if (name != context.options.name && !absl::c_linear_search(removed_names, name)) {
      names.push_back(name);
    }
  }
  absl::c_sort(names);
  return names;
}

GenerationContext::Peer::Peer(std::string manager_name, const ManagerContext& context)
    : name(std::move(manager_name)),
      channel(context.runtime, context.options.manager_addresses.at(name),
              issue_credential(context.options.cluster_key, {.role = Role::kServer}),
              kManagerMainLoop) {}

GenerationContext::GenerationContext(ManagerContext& manager_context, NamespaceVoter& own_voter)
    : manager(manager_context), voter(own_voter) {
  for (const std::string& name : voter_names) {
    if (name != manager.options.name) peers.emplace_back(name, manager);
  }
}

}  // namespace ldfs
