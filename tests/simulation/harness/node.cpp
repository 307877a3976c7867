#include "simulation/harness/node.h"

#include "common/log.h"

namespace ldfs {

void Node::start() {
  if (std::exchange(is_running_, true)) return;
  log_info("starting {}", get_name());
  process_.restore_power();
  if (is_next_start_upgraded_) {
    process_.set_release(*is_next_start_upgraded_ ? make_next_release() : get_release());
    is_next_start_upgraded_ = !*is_next_start_upgraded_;
  }
  start_program();
}

void Node::kill() {
  if (!std::exchange(is_running_, false)) return;
  log_info("killing {}", get_name());
  process_.kill();
  destroy_program();
}

void Node::restart() {
  kill();
  start();
}

void Node::lose_power() {
  log_info("{} loses power", get_name());
  ++power_loss_count_;
  process_.lose_power();
  if (std::exchange(is_running_, false)) destroy_program();
}

void Node::pause() {
  if (!is_running_ || process_.is_paused()) return;
  log_info("pausing {}", get_name());
  pause_start_ = simulator_.now();
  process_.pause();
}

void Node::resume() {
  if (!process_.is_paused()) return;
  log_info("resuming {}", get_name());
  total_pause_time_ += simulator_.now() - pause_start_;
  process_.resume();
}

}  // namespace ldfs
