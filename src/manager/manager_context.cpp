#include "manager/manager_context.h"

#include <functional>

namespace ldfs {

ManagerContext::ManagerContext(Runtime process_runtime, KeyValueStore& etcd_store,
                               ManagerOptions manager_options, Callback on_server_change)
    : runtime(process_runtime),
      options(std::move(manager_options)),
      key_value_store(etcd_store),
      store(
          runtime.clock, key_value_store, options.cluster_key.cluster_id,
          [this] { monitor.handle_state_change(); }, runtime.release),
      monitor(runtime, options, store.get_state(), std::move(on_server_change)),
      history_guard(runtime, options, store, monitor) {
  monitor.set_position_handler(std::bind_front(&HistoryGuard::handle_positions, &history_guard));
}

}  // namespace ldfs
