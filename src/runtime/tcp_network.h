#pragma once

#include <memory>

#include "runtime/event_loop.h"

namespace ldfs {

// The network of EventLoop::get_runtime().
std::unique_ptr<Network> create_tcp_network(EventLoop& loop);

}  // namespace ldfs
