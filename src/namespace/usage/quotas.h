// Queries of the accounts that have limits. quotas.cpp also has RequestExecutor's requests for
// them.
#pragma once

#include "namespace/usage/accounts.h"

namespace ldfs {

// Returns those of `directory` and its ancestors that have a byte limit.
StatusOr<std::vector<InodeId>> list_quota_directories(const NamespaceView& view, InodeId directory);
// Returns all users and directories that have limits.
StatusOr<std::vector<QuotaEntry>> list_quotas(const NamespaceReader& reader);

}  // namespace ldfs
