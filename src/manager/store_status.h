#pragma once

#include "protocol/admin_messages.h"
#include "runtime/key_value_store.h"

namespace ldfs {

// Adds the size and the problems of the managers' store to `status`.
void add_store_health(const StoreHealth& store, ClusterStatus& status);

}  // namespace ldfs
