#include "simulation/swarm/shared_file_workload.h"

#include "check/log_content.h"

namespace ldfs {
namespace {

constexpr uint64_t kMaxLogSize = uint64_t{6} * kMinStripeSize;
constexpr ByteRange kLockedRange{kMinStripeSize - 50, kMinStripeSize + 50};
constexpr double kPauseProbability = 0.05;

}  // namespace

Duration draw_timeout(SeededRandom& random, const WorkloadOptions& options) {
  if (!random.draw_bool(options.short_timeout_probability)) return kLongTimeout;
  return random.draw_duration(1ms, random.draw_choice<Duration>({10ms, 300ms, 2s}));
}

Task<> SharedFileWorkload::run_log_burst(ClientNode& client) {
  const uint64_t log_number = log_number_;
  const std::string path = fmt::format("/file-log-{}", log_number);
  log_paths_.insert(path);
  const auto file = co_await client.create_file(path, kMinStripeSize, kLongTimeout);
  if (!file.ok()) co_return;
  for (uint64_t count = random_.draw_between(1, options_.max_burst_length);
       count > 0 && log_number == log_number_ && log_size_ < kMaxLogSize; --count) {
    const uint32_t length = random_.draw_choice<uint64_t>(
        {kKiB, random_.draw_between(check::kMinLogRecordSize,
                                    random_.draw_choice({100U, kMinStripeSize}))});
    log_size_ += length;
    std::ignore = co_await client.append_record(*file, length, draw_timeout(random_, options_));
    if (random_.draw_bool(options_.read_probability)) {
      std::ignore = co_await client.read_range(*file, {0, 2 * kMaxLogSize}, kLongTimeout);
    }
    if (options_.size_query_probability > 0 && random_.draw_bool())
      std::ignore = co_await client.get_size(*file, kLongTimeout);
  }
  if (log_number == log_number_ && log_size_ >= kMaxLogSize) {
    ++log_number_;
    std::ignore = co_await client.unlink_file(path, file->get_layout().inode, kLongTimeout);
    log_paths_.erase(path);
  }
  std::ignore = co_await client.read_range(*file, {0, 2 * kMaxLogSize}, kLongTimeout);
}

Task<> SharedFileWorkload::run_critical_section(ClientNode& client) {
  const auto file = co_await client.create_file("/locked", kMinStripeSize, kLongTimeout);
  if (!file.ok()) co_return;
  const LockRequest request{random_.draw_bool(0.7) ? LockMode::kExclusive : LockMode::kShared,
                            random_.draw_bool(0.8)};
  if (!(co_await client.set_lock(*file, request, draw_timeout(random_, options_))).ok()) co_return;
  for (uint64_t count = random_.draw_between(1, 4); count > 0; --count) {
    if (random_.draw_bool(kPauseProbability) && are_pauses_enabled_) pause_beyond_lease(client);
    const Duration timeout = draw_timeout(random_, options_);
    if (request.mode == LockMode::kExclusive && random_.draw_bool()) {
      std::ignore = co_await client.write_range(*file, kLockedRange,
                                                cluster_.get_recorder().allocate_tag(), timeout);
    } else {
      std::ignore = co_await client.read_range(*file, kLockedRange, timeout);
    }
  }
  // Otherwise the close releases the lock.
  if (random_.draw_bool()) std::ignore = co_await client.set_lock(*file, {}, kLongTimeout);
}

// The pause starts during the next call, and often outlasts the short leases of most seeds.
void SharedFileWorkload::pause_beyond_lease(ClientNode& client) {
  EventQueue& events = cluster_.get_simulator().get_events();
  events.schedule(random_.draw_duration(0s, 1ms), [&client] { client.pause(); });
  events.schedule(random_.draw_duration(500ms, 4s), [&client] { client.resume(); });
}

}  // namespace ldfs
