#include "simulation/swarm/workload.h"

#include <absl/cleanup/cleanup.h>

#include "simulation/harness/list_calls.h"

namespace ldfs {
namespace {

constexpr Duration kReaderTimeout = 50ms;
constexpr double kReopenProbability = 0.05;
constexpr double kSizeQueryProbability = 0.03;
constexpr double kLongReadProbability = 0.1;
constexpr uint64_t kLongReadStripeCount = 10;

Task<Status> read_bulk_range(ClientFile file, ByteRange range, Duration timeout) {
  co_return (co_await file.client->read_range(file, range, timeout, /*is_bulk=*/true)).status();
}

}  // namespace

Workload::Workload(SimulatedCluster& cluster, const WorkloadOptions& options)
    : cluster_(cluster),
      options_(options),
      random_(cluster.get_simulator().get_random().generate_uint64()),
      slots_(options.file_count) {
  for (uint32_t index = 0; index < options.client_count; ++index) {
    ClientNode& client = cluster.add_client();
    client.set_application([this, &client] {
      client.spawn_task(run_reader(client));
      for (uint32_t worker = 0; worker < options_.workers_per_client; ++worker) {
        client.spawn_task(run_worker(client));
      }
    });
  }
}

Workload::~Workload() {
  for (ClientNode& client : cluster_.get_clients()) {
    client.kill();
    client.set_application(nullptr);
  }
}

Status Workload::create_files() {
  for (FileSlot& slot : slots_) {
    LDFS_RETURN_IF_ERROR(
        cluster_.get_simulator().run_task(replace_file(cluster_.get_clients().front(), slot)));
  }
  return OkStatus();
}

Status Workload::fill_cluster() {
  Simulator& simulator = cluster_.get_simulator();
  ClientNode& client = cluster_.get_clients().front();
  const auto file = simulator.run_task(client.open_file({slots_.front().path}, kLongTimeout));
  Status status = file.status();
  for (uint64_t offset = 0; status.ok(); offset += options_.stripe_size) {
    status = simulator.run_task(client.write_range(*file, {offset, offset + options_.stripe_size},
                                                   cluster_.get_recorder().allocate_tag(),
                                                   kLongTimeout));
  }
  return get_errno(status) == ENOSPC ? OkStatus() : status;
}

Task<> Workload::run_shared_file_calls(ClientNode& client) {
  if (options_.overwrite_probability > 0 && random_.draw_bool(options_.overwrite_probability))
    co_await overwrites_.run_rank(client);
  if (options_.race_probability > 0 && random_.draw_bool(options_.race_probability)) {
    co_await races_.run_calls(client);
    co_await races_.finish_race(client);
  }
  if (random_.draw_bool(options_.append_probability)) co_await shared_files_.run_log_burst(client);
  if (random_.draw_bool(options_.lock_probability))
    co_await shared_files_.run_critical_section(client);
}

Task<> Workload::run_worker(ClientNode& client) {
  std::vector<StatusOr<ClientFile>> files(slots_.size());
  while (true) {
    const Duration phase = cluster_.get_simulator().now() % options_.burst_interval;
    co_await sleep_for(client.get_clock(),
                       options_.burst_interval - phase + random_.draw_duration(100us, 1ms));
    for (size_t index = 0; index < files.size(); ++index)
      close_if_replaced(files[index], slots_[index]);
    if (!is_enabled_) continue;
    co_await run_shared_file_calls(client);
    if (!is_enabled_) continue;
    const size_t index = random_.draw_below(slots_.size());
    if (random_.draw_bool(options_.replace_probability)) {
      (co_await replace_file(client, slots_[index])).IgnoreError();
    }
    StatusOr<ClientFile>& file = files[index];
    if (!file.ok() || random_.draw_bool(kReopenProbability)) {
      file = co_await client.open_file({slots_[index].path}, draw_timeout());
    }
    for (uint64_t count = random_.draw_between(1, options_.max_burst_length);
         count > 0 && file.ok() && is_enabled_; --count) {
      const Status status = co_await run_call(*file);
      if (get_errno(status) == ENOENT) file = status;
    }
  }
}

// Reads single stripes with a short timeout, so that it still observes the reachable servers while
// the workers wait for others, and sees a wrong byte before the next burst overwrites it.
Task<> Workload::run_reader(ClientNode& client) {
  const FileSlot& slot = random_.draw_element(slots_);
  for (StatusOr<ClientFile> file;;) {
    co_await sleep_for(client.get_clock(), random_.draw_duration(1ms, options_.burst_interval));
    close_if_replaced(file, slot);
    if (!file.ok()) file = co_await client.open_file({slot.path}, kLongTimeout, {.can_read = true});
    if (!file.ok() || !is_enabled_) continue;
    const uint64_t offset = draw_range().begin / options_.stripe_size * options_.stripe_size;
    const auto bytes =
        co_await client.read_range(*file, {offset, offset + options_.stripe_size}, kReaderTimeout);
    if (get_errno(bytes.status()) == ENOENT) file = bytes.status();
  }
}

// An unlinked file stays in use for a few bursts.
void Workload::close_if_replaced(StatusOr<ClientFile>& file, const FileSlot& slot) {
  if (file.ok() && file->get_layout().inode != slot.inode &&
      (!is_enabled_ || random_.draw_bool())) {
    file = make_error(EBADF, "the file is closed");
  }
}

Task<Status> Workload::replace_file(ClientNode& client, FileSlot& slot) {
  ++replacement_count_;
  const absl::Cleanup finish_replacement = [this] { --replacement_count_; };
  const std::string new_path = fmt::format("/file-{}", path_count_++);
  const auto file = co_await client.create_file(new_path, options_.stripe_size, kLongTimeout);
  if (!file.ok()) co_return file.status();
  FileSlot successor{new_path, file->get_layout().inode};
  const std::string old_path = slot.path;
  if (const std::optional<InodeId> old_inode = std::exchange(slot.inode, std::nullopt)) {
    if (random_.draw_bool() || slot.may_have_moved) {
      (co_await client.unlink_file(old_path, *old_inode, draw_timeout())).IgnoreError();
    } else if ((co_await client.replace_file(new_path, old_path, *old_inode, draw_timeout()))
                   .ok()) {
      successor.path = old_path;
    } else {
      successor.may_have_moved = true;
    }
  }
  slot = successor;
  co_return OkStatus();
}

Task<Status> Workload::run_call(ClientFile file) {
  ClientNode& client = *file.client;
  const Duration timeout = draw_timeout();
  if (random_.draw_bool(kSizeQueryProbability + options_.size_query_probability)) {
    co_return (co_await client.get_size(file, timeout)).status();
  }
  if (random_.draw_bool(options_.truncate_probability)) {
    co_return co_await client.truncate_file(file, draw_offset(), timeout);
  }
  if (options_.extend_probability > 0 && random_.draw_bool(options_.extend_probability))
    co_return co_await client.extend_file(file, draw_offset(), timeout);
  if (random_.draw_bool(options_.deep_list_probability))
    co_return co_await run_deep_list(file, timeout);
  if (random_.draw_bool(options_.list_probability)) {
    co_return co_await (random_.draw_bool(options_.read_probability)
                            ? read_list(file, draw_list(), timeout)
                            : write_list(cluster_.get_recorder(), file, draw_list(), timeout));
  }
  ByteRange range = draw_range();
  if (random_.draw_bool(options_.read_probability)) {
    if (random_.draw_bool(kLongReadProbability)) {
      const uint64_t length = kLongReadStripeCount * options_.stripe_size;
      range.begin -= range.begin % length;
      range.end = std::min(range.begin + length, options_.max_file_size);
    }
    co_return (co_await client.read_range(file, range, timeout)).status();
  }
  co_return co_await client.write_range(file, range, cluster_.get_recorder().allocate_tag(),
                                        timeout);
}

// One list call, or a concurrent call for each record.
Task<Status> Workload::run_deep_list(ClientFile file, Duration timeout) {
  HistoryRecorder& recorder = cluster_.get_recorder();
  const std::vector<ByteRange> ranges = draw_deep_list();
  const bool is_read = random_.draw_bool(options_.read_probability);
  if (random_.draw_bool(0.6)) {
    co_return co_await (is_read ? read_list(file, ranges, timeout)
                                : write_list(recorder, file, ranges, timeout));
  }
  std::vector<Task<Status>> calls;
  calls.reserve(ranges.size());
  // As a mount's batches. It takes no draw, so that the other calls of a seed stay the same.
  const bool has_neighbors = ranges.size() % 2 == 0;
  const bool is_bulk = ranges.size() % 4 != 0;
  for (const ByteRange& range : ranges) {
    calls.push_back(is_read ? read_bulk_range(file, range, timeout)
                            : file.client->write_range(file, range, recorder.allocate_tag(),
                                                       timeout, is_bulk, has_neighbors));
  }
  Status first_error;
  for (const Status& status : co_await wait_for_all(file.client->get_clock(), std::move(calls))) {
    first_error.Update(status);
  }
  co_return first_error;
}

ByteRange Workload::draw_range() {
  uint64_t offset = draw_offset();
  uint64_t length = options_.record_size;
  if (random_.draw_bool(options_.hot_range_probability)) {
    offset = options_.stripe_size - random_.draw_between(1, 100);
  } else if (random_.draw_bool()) {
    offset -= offset % options_.record_size;
  } else {
    length = random_.draw_between(1, random_.draw_choice({16U, 2 * options_.stripe_size}));
  }
  return {offset, std::min(offset + length, options_.max_file_size)};
}

// Mostly ascending with small gaps, so that the lists of several workers interleave. The others are
// spread over the file, so that a request has ranges of several stripes.
std::vector<ByteRange> Workload::draw_list() {
  std::vector<ByteRange> ranges;
  const uint64_t max_length = random_.draw_choice({16U, 100U, options_.stripe_size / 2});
  const double jump_probability = random_.draw_choice({0.03, 0.03, 0.8});
  uint64_t offset = draw_range().begin;
  for (uint64_t count = random_.draw_between(2, 12); count > 0 && offset < options_.max_file_size;
       --count) {
    const uint64_t end =
        std::min(offset + random_.draw_between(1, max_length), options_.max_file_size);
    ranges.push_back({offset, end});
    offset = random_.draw_bool(jump_probability) ? draw_range().begin
                                                 : end + random_.draw_below(2 * max_length);
  }
  return ranges;
}

// Evenly spaced records. The few strides make the lists of several workers overlap.
std::vector<ByteRange> Workload::draw_deep_list() {
  const uint64_t span =
      std::min(options_.max_file_size, kLongReadStripeCount * options_.stripe_size);
  const uint64_t stride = span / random_.draw_choice({8U, 20U, 64U});
  const uint64_t length = std::min(options_.record_size, stride / 2);
  std::vector<ByteRange> ranges;
  for (uint64_t offset = random_.draw_below(2) * length; offset + length <= span;
       offset += stride) {
    ranges.push_back({offset, offset + length});
  }
  return ranges;
}

// Favors the offsets on and next to page boundaries.
uint64_t Workload::draw_offset() {
  const uint64_t offset = random_.draw_below(options_.max_file_size);
  if (random_.draw_bool(0.7)) return offset;
  return offset - offset % kBlockSize + random_.draw_choice<uint64_t>({0, 1, kBlockSize - 1});
}

}  // namespace ldfs
