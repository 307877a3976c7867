#include "manager/journal/namespace_root.h"

#include <algorithm>
#include <string>

#include "namespace/etcd_format.h"

namespace ldfs {
namespace {

// Has an empty value. Its revision is the number of the current generation.
constexpr const char* kGenerationKey = "namespace/generation";

Status make_superseded_error() {
  return make_error(ESTALE, "another manager has started a generation of the namespace");
}

}  // namespace

bool is_recovery_pending(const NamespaceRoot& root, const ManagerHistory& history) {
  const Ballot ballot = root.snapshot ? root.snapshot->ballot : 0;
  return std::ranges::any_of(
      history.runs, [&](const ManagerRun& run) { return run.is_recovery && run.id > ballot; });
}

// The comparison keeps a delayed attempt from ending a later generation.
Task<Status> RootStore::start_generation(Ballot ballot) {
  const auto previous = co_await store_.execute({.reads = {{kGenerationKey}}});
  LDFS_CO_RETURN_IF_ERROR(previous.status());
  const Revision number = previous->reads[0].empty() ? 0 : previous->reads[0][0].revision;
  const auto result = co_await store_.execute({.comparisons = {{kGenerationKey, number}},
                                               .reads = {{std::string(kNamespaceRootKey)}},
                                               .puts = {{kGenerationKey, ""}}});
  LDFS_CO_RETURN_IF_ERROR(result.status());
  if (!result->succeeded) co_return make_superseded_error();
  generation_ = {ballot, result->revision};
  co_return adopt_root(result->reads[0]);
}

Task<Status> RootStore::confirm_generation() {
  const auto result =
      co_await store_.execute({.comparisons = {{kGenerationKey, generation_.number}},
                               .reads = {{std::string(kNamespaceRootKey)}}});
  LDFS_CO_RETURN_IF_ERROR(result.status());
  co_return result->succeeded ? adopt_root(result->reads[0]) : make_superseded_error();
}

Status RootStore::adopt_root(const std::vector<KeyValue>& pairs) {
  if (pairs.empty() || pairs[0].revision <= root_revision_) return OkStatus();
  StatusOr<NamespaceRoot> root = decode_stored_value<NamespaceRoot>(pairs[0].key, pairs[0].value);
  LDFS_RETURN_IF_ERROR(root.status());
  root_ = *std::move(root);
  root_revision_ = pairs[0].revision;
  return OkStatus();
}

Task<Status> RootStore::update_root(absl::FunctionRef<void(NamespaceRoot&)> change) {
  const std::string key(kNamespaceRootKey);
  while (true) {
    NamespaceRoot root = root_;
    change(root);
    const std::string value = encode_stored_value(root);
    const auto result = co_await store_.execute(
        {.comparisons = {{kGenerationKey, generation_.number}, {key, root_revision_}},
         .puts = {{key, value}}});
    LDFS_CO_RETURN_IF_ERROR(result.status());
    if (result->succeeded) co_return adopt_root({{key, value, result->revision}});
    LDFS_CO_RETURN_IF_ERROR(co_await confirm_generation());
  }
}

}  // namespace ldfs
