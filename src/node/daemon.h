// The main functions of the two kinds of node. Each returns success after SIGTERM or SIGINT.
#pragma once

#include "node/node_config.h"
#include "runtime/event_loop.h"

namespace ldfs {

Status run_server(EventLoop& loop, const ServerConfig& config);
Status run_manager(EventLoop& loop, const ManagerConfig& config);

}  // namespace ldfs
