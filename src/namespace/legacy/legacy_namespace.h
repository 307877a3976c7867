// Nothing changes the namespace that an earlier release has left in etcd. So it stands for the
// snapshot of the empty journal, until the servers have a real one.
#pragma once

#include "namespace/cache/namespace_cache.h"
#include "runtime/key_value_store.h"

namespace ldfs {

// Returns true until remove_legacy_namespace() has succeeded, and false in a new cluster.
Task<StatusOr<bool>> has_legacy_namespace(KeyValueStore& store);

// Replaces the contents of `cache` with the converted keys, at the default position, and syncs it.
// Until then the cache has no position. Fails with ESTALE once a removal has started.
Task<Status> import_legacy_namespace(KeyValueStore& store, NamespaceCache& cache);

// Call it only once the servers have a snapshot, and the root that names it. They then remove their
// copies of the old keys too. A later call continues an interrupted one.
Task<Status> remove_legacy_namespace(KeyValueStore& store);

}  // namespace ldfs
