#pragma once

#include "cli/command.h"
#include "runtime/event_loop.h"

namespace ldfs::cli {

// Returns an action that creates an event loop and passes it to `action`.
inline Action make_loop_action(std::function<Status(EventLoop&, const GlobalOptions&)> action) {
  return [action = std::move(action)](const GlobalOptions& options) {
    const StatusOr<std::unique_ptr<EventLoop>> loop = EventLoop::create();
    return loop.ok() ? action(**loop, options) : loop.status();
  };
}

}  // namespace ldfs::cli
