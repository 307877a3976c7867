#include "simulation/swarm/race_workload.h"

#include <absl/cleanup/cleanup.h>

#include "check/log_content.h"
#include "check/race_check.h"
#include "common/probe.h"
#include "simulation/swarm/shared_file_workload.h"

namespace ldfs {
namespace {

constexpr uint32_t kStripeSize = kMinStripeSize;
constexpr uint64_t kFarStripeIndex = 64;
// The disks are not sized for more.
constexpr size_t kMaxRaceCount = 4;

}  // namespace

Task<> RaceWorkload::run_calls(ClientNode& client) {
  if (races_.empty() || races_.back()->mutation_count == check::kMaxRaceMutationCount) {
    if (races_.size() == kMaxRaceCount) co_return;
    races_.push_back(std::make_shared<Race>(fmt::format("/race-{}", race_count_++),
                                            /*has_appends=*/random_.draw_bool()));
  }
  const std::shared_ptr<Race> race = races_.back();
  const size_t count = std::min<size_t>(random_.draw_between(1, 4),
                                        check::kMaxRaceMutationCount - race->mutation_count);
  race->mutation_count += count;
  ++race->worker_count;
  const absl::Cleanup leave_race = [&] { --race->worker_count; };
  const auto file = co_await client.create_file(race->path, kStripeSize, kLongTimeout);
  if (!file.ok()) co_return;
  cluster_.get_recorder().add_race(file->get_layout().inode);
  for (size_t index = 0; index < count; ++index) {
    if (random_.draw_bool(options_.client_fault_probability)) schedule_client_fault(client);
    co_await run_mutation(*file, *race);
    if (random_.draw_bool()) co_await run_query(*file);
  }
}

Task<> RaceWorkload::finish_race(ClientNode& client) {
  const auto found = std::ranges::find_if(races_, [](const std::shared_ptr<Race>& race) {
    return race->mutation_count == check::kMaxRaceMutationCount && race->worker_count == 0;
  });
  if (found == races_.end()) co_return;
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): `races_` changes meanwhile.
  const std::shared_ptr<Race> race = *found;
  ++race->worker_count;
  const absl::Cleanup leave_race = [&] { --race->worker_count; };
  const auto file = co_await client.open_file({race->path}, kLongTimeout, {.can_read = true});
  Status status = file.status();
  if (file.ok()) {
    const StatusOr<uint64_t> size = co_await client.get_size(*file, kLongTimeout);
    if (!size.ok() || !(co_await client.read_range(*file, {0, *size + 1}, kLongTimeout)).ok())
      co_return;
    hit_probe<"workload.race_read">();
    status = co_await client.unlink_file(race->path, file->get_layout().inode, kLongTimeout);
  }
  if (status.ok() || get_errno(status) == ENOENT) std::erase(races_, race);
}

Task<> RaceWorkload::run_mutation(ClientFile file, const Race& race) {
  ClientNode& client = *file.client;
  const Duration timeout = draw_timeout(random_, options_);
  const uint64_t offset = draw_offset();
  const uint64_t length = random_.draw_between(
      check::kMinLogRecordSize, random_.draw_choice({100U, kStripeSize, kStripeSize}));
  if (race.has_appends && random_.draw_bool()) {
    std::ignore = co_await client.append_record(file, length, timeout);
  } else if (random_.draw_bool(0.45)) {
    ByteRange range{offset, offset + length};
    if (race.has_appends) range.end = std::min(range.end, (offset / kStripeSize + 1) * kStripeSize);
    std::ignore =
        co_await client.write_range(file, range, cluster_.get_recorder().allocate_tag(), timeout);
  } else if (random_.draw_bool(0.25)) {
    std::ignore = co_await client.extend_file(file, offset, timeout);
  } else if (random_.draw_bool(0.25)) {
    std::ignore = co_await client.open_and_truncate({race.path}, file.get_layout().inode, timeout);
    // As the further ranks of a job, whose truncates of the empty file share a transaction.
    while (random_.draw_bool(0.7)) std::ignore = co_await client.truncate_file(file, 0, timeout);
  } else {
    std::ignore = co_await client.truncate_file(file, offset, timeout);
  }
}

Task<> RaceWorkload::run_query(ClientFile file) {
  const Duration timeout = draw_timeout(random_, options_);
  if (random_.draw_bool()) {
    std::ignore = co_await file.client->get_size(file, timeout);
    co_return;
  }
  const uint64_t offset = draw_offset() / kStripeSize * kStripeSize;
  std::ignore = co_await file.client->read_range(
      file, {offset, offset + random_.draw_between(1, 3) * kStripeSize}, timeout);
}

void RaceWorkload::schedule_client_fault(ClientNode& client) {
  EventQueue& events = cluster_.get_simulator().get_events();
  const bool is_pause = random_.draw_bool();
  const Duration pause_duration =
      random_.draw_duration(0s, random_.draw_choice<Duration>({50ms, 2s}));
  events.schedule(random_.draw_duration(0s, random_.draw_choice<Duration>({1ms, 5ms, 30ms})),
                  [&client, &events, is_enabled = are_faults_enabled_, is_pause, pause_duration] {
                    if (!*is_enabled || !client.is_running()) return;
                    hit_probe<"fault.race_interrupted">();
                    if (is_pause) {
                      client.pause();
                      events.schedule(pause_duration, [&client] { client.resume(); });
                    } else {
                      client.restart();
                    }
                  });
}

uint64_t RaceWorkload::draw_offset() {
  const uint64_t stripe_index = random_.draw_bool(0.15)
                                    ? kFarStripeIndex - 1 + random_.draw_below(3)
                                    : random_.draw_choice({0U, 0U, 0U, 1U, 1U, 2U, 3U});
  return stripe_index * kStripeSize +
         random_.draw_choice<uint64_t>(
             {0, kStripeSize - random_.draw_between(1, 50), random_.draw_below(kStripeSize)});
}

}  // namespace ldfs
