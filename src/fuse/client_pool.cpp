#include "fuse/client_pool.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <utility>

#include "client/data/pieces.h"
#include "client/routing/server_pool.h"
#include "fuse/merged_read.h"
#include "runtime/future.h"

namespace ldfs {
namespace {

// The transfers and replies of one iteration share a thread's wakeup and its packets, up to this
// cost.
constexpr uint64_t kMaxBatchCost = 768 * kKiB;
// A transfer costs a loop as much as this many of its bytes.
constexpr uint64_t kTransferCost = 32 * kKiB;

uint64_t compute_cost(std::span<const IoRange> ranges) {
  uint64_t cost = kTransferCost;
  for (const IoRange& range : ranges) cost += range.bytes.size();
  return cost;
}

absl::InlinedVector<GroupId, 2> list_groups(const FileLayout& layout,
                                            std::span<const IoRange> ranges) {
  absl::InlinedVector<GroupId, 2> groups;
  for (const IoRange& range : ranges) {
    for (uint64_t offset = range.offset; offset < range.get_range().end;
         offset = get_stripe(layout, offset).end) {
      groups.push_back(locate_group(layout, offset));
    }
  }
  return groups;
}

Task<StatusOr<uint64_t>> call_client(Client& client, const FileHandle& file, bool is_write,
                                     std::span<const IoRange> ranges, IoOptions options) {
  if (!is_write) {
    if (ranges.size() != 1) co_return co_await client.read_list(file, ranges, std::move(options));
    const auto count =
        co_await client.read(file, ranges[0].bytes, ranges[0].offset, std::move(options));
    LDFS_CO_RETURN_IF_ERROR(count.status());
    co_return *count < ranges[0].bytes.size() ? ranges[0].offset + *count : kMaxFileSize;
  }
  if (ranges.size() == 1) options.checksum = ranges[0].checksum;
  LDFS_CO_RETURN_IF_ERROR(co_await (
      ranges.size() == 1 ? client.write(file, {ranges[0].bytes.data(), ranges[0].bytes.size()},
                                        ranges[0].offset, std::move(options))
                         : client.write_list(file, ranges, std::move(options))));
  co_return kMaxFileSize;
}

// Gives `client` the fences of `part`, and then replaces them with its own.
Task<StatusOr<uint64_t>> call_thread_client(Client& client, const FileHandle& file, bool is_write,
                                            TransferPart& part, const IoOptions& options,
                                            uint64_t& server_revision_sum) {
  RouteTable& routes = client.get_routes();
  for (const auto& [group, fence] : part.fences) routes.raise_fence(group, fence);
  const StatusOr<uint64_t> result =
      co_await call_client(client, file, is_write, part.ranges, options);
  for (auto& [group, fence] : part.fences) fence = routes.get_fence(group);
  server_revision_sum = client.get_server_pool().get_server_revision_sum();
  co_return result;
}

// Gives `servers` to `client`, and replaces them with its own. Returns their revision sum.
Task<StatusOr<uint64_t>> merge_servers(Client& client, RouteDelta& servers) {
  ServerPool& pool = client.get_server_pool();
  pool.apply_routes(servers);
  servers = pool.list_servers();
  co_return pool.get_server_revision_sum();
}

// A size query would connect an I/O thread to all servers, so its client refuses that read.
bool needs_size_query(const StatusOr<uint64_t>& result) {
  return find_refusal(result.status()) == Refusal::kConditionFailed;
}

Task<StatusOr<uint64_t>> load_client_routes(Client& client, uint32_t group_count,
                                            TimePoint deadline) {
  LDFS_CO_RETURN_IF_ERROR(co_await client.load_routes(group_count, deadline));
  client.get_namespace().get_channel().close_idle_connection();
  co_return kMaxFileSize;
}

}  // namespace

ClientPool::ClientPool(ThreadedLoopGroup& group, const ClientConfig& config, size_t thread_count,
                       bool is_adaptive)
    : group_(group),
      clock_(group.get_runtime(kMainLoop).clock),
      timeout_(config.timeout),
      main_client_(group.get_runtime(kMainLoop), {config}),
      threads_(group, {.config = config, .serves_some_primaries = true}),
      states_(thread_count),
      active_count_(is_adaptive ? 0 : states_.size()),
      end_batch_(clock_, [this] { batch_index_ = kMainLoop; }) {
  if (is_adaptive) demand_.emplace(states_.size(), clock_.now());
}

void ClientPool::update_demand() {
  if (!demand_ || !demand_->needs_sample(clock_.now())) return;
  Duration busy_time{};
  for (size_t index = 0; index <= states_.size(); ++index) {
    busy_time += group_.get_loop(index).get_busy_time();
  }
  active_count_ = demand_->add_sample(clock_.now(), busy_time);
}

bool ClientPool::is_lone_work(uint64_t cost) const {
  return demand_ && running_count_ == 0 && cost <= kMaxBatchCost;
}

// The main client refuses a whole list for one invalid range. It also raises the stripe bound, so
// that no thread needs a connection to the file's home group.
bool ClientPool::can_use_threads(const Transfer& transfer, bool is_write) {
  if (!uses_io_threads() || transfer.ranges.empty() ||
      !transfer.file.description->lock_keys.empty() ||
      (transfer.call != nullptr && transfer.call->may_overlap())) {
    return false;
  }
  uint64_t end_offset = 0;
  for (const auto& [offset, bytes, checksum] : transfer.ranges) {
    if (bytes.empty() || offset >= kMaxFileSize - bytes.size()) return false;
    end_offset = std::max(end_offset, offset + bytes.size());
  }
  const FileLayout& layout = transfer.file.capability.layout;
  return !is_write ||
         compute_stripe_bound(layout, end_offset) <= main_client_.get_stripe_bound(layout);
}

size_t ClientPool::select_batch_loop(uint64_t cost, absl::FunctionRef<bool(size_t)> is_usable) {
  if (batch_index_ == kMainLoop || batch_cost_ + cost > kMaxBatchCost || !is_usable(batch_index_)) {
    // The costs do not count replies, so equal threads take turns.
    const size_t first_index = ++batch_count_;
    batch_index_ = kMainLoop;
    batch_cost_ = 0;
    for (size_t count = 0; count < active_count_; ++count) {
      const size_t index = 1 + ((first_index + count) % active_count_);
      if (is_usable(index) &&
          (batch_index_ == kMainLoop ||
           get_state(index).running_cost < get_state(batch_index_).running_cost)) {
        batch_index_ = index;
      }
    }
    if (batch_index_ != kMainLoop) end_batch_.schedule_flush();
  }
  batch_cost_ += cost;
  return batch_index_;
}

// The result does not depend on the number of active threads, or else each would collect
// connections to all servers.
size_t ClientPool::select_group_loop(const FileLayout& layout, GroupId group) {
  const std::optional<ServerId> primary = main_client_.get_routes().find_primary(group);
  const size_t index = 1 + (primary.value_or(0) % states_.size());
  return primary && has_routes(index, layout.group_count) ? index : kMainLoop;
}

// No transfer waits for the routes, which need a manager.
bool ClientPool::has_routes(size_t loop_index, uint32_t group_count) {
  const ThreadState& thread = get_state(loop_index);
  if (thread.group_count >= group_count) return true;
  if (!thread.is_loading) route_loads_.spawn(load_routes(loop_index, group_count));
  return false;
}

Task<> ClientPool::load_routes(size_t loop_index, uint32_t group_count) {
  ThreadState& thread = get_state(loop_index);
  const TimePoint deadline = clock_.now() + timeout_;
  thread.is_loading = true;
  const auto load = [&](Client& client) {
    return load_client_routes(client, group_count, deadline);
  };
  if ((co_await threads_.run_job(loop_index, load, /*early_reply=*/nullptr)).ok())
    thread.group_count = group_count;
  thread.is_loading = false;
}

void ClientPool::share_servers(size_t loop_index) {
  ThreadState& thread = get_state(loop_index);
  if (thread.server_revision_sum != main_client_.get_server_pool().get_server_revision_sum() &&
      !std::exchange(thread.is_sharing_servers, true)) {
    route_loads_.spawn(exchange_servers(loop_index));
  }
}

Task<> ClientPool::exchange_servers(size_t loop_index) {
  ThreadState& thread = get_state(loop_index);
  RouteDelta servers = main_client_.get_server_pool().list_servers();
  const auto merge = [&](Client& client) { return merge_servers(client, servers); };
  const Result revision_sum = co_await threads_.run_job(loop_index, merge, /*early_reply=*/nullptr);
  thread.server_revision_sum = std::max(thread.server_revision_sum, *revision_sum);
  main_client_.get_server_pool().apply_routes(servers);
  thread.is_sharing_servers = false;
}

// A lock check covers only one description.
Task<ClientPool::Result> ClientPool::start_call(Transfer transfer, bool is_write) {
  if (transfer.stream == nullptr || !transfer.file.description->lock_keys.empty())
    return start_transfer(std::move(transfer), is_write);
  if (!transfer.options.is_bulk && transfer.call == nullptr)
    return run_short_call(std::move(transfer), is_write);
  // With few groups, a long call has long requests of its own.
  if (transfer.options.is_bulk && !has_small_cluster()) {
    TransferBatcher::Stream& stream = transfer.stream->long_calls;
    if (auto batch = transfer_batcher_.add_transfer(stream, transfer.file.capability, is_write,
                                                    transfer.ranges))
      return run_in_batch(std::move(transfer), is_write, *std::move(batch), &stream);
  }
  return start_transfer(std::move(transfer), is_write);
}

Task<ClientPool::Result> ClientPool::run_short_call(Transfer transfer, bool is_write) {
  CallBatcher::Call call(call_batcher_, transfer.stream->short_calls, transfer.file.capability,
                         is_write, transfer.ranges);
  const EarlyReply* const early_reply = transfer.early_reply;
  Result result =
      co_await (call.should_wait() ? run_in_batch(std::move(transfer), is_write,
                                                  call.wait_for_batch(), /*stream=*/nullptr)
                                   : start_transfer(std::move(transfer), is_write));
  if (early_reply != nullptr) call.set_end_time(early_reply->send_time);
  co_return result;
}

Task<ClientPool::Result> ClientPool::run_in_batch(Transfer transfer, bool is_write,
                                                  Future<std::shared_ptr<Batch>> start,
                                                  TransferBatcher::Stream* stream) {
  IoOptions& options = transfer.options;
  const TimePoint deadline = clock_.now() + options.timeout;
  // The wait must not let the write replace a younger one.
  std::optional<SplitCall> split_call;
  if (is_write && transfer.call == nullptr) {
    const auto groups = list_groups(transfer.file.capability.layout, transfer.ranges);
    transfer.call =
        &split_call.emplace(main_client_.record_call_start(groups), /*may_overlap=*/false);
  }
  const std::optional<uint64_t> revocation_count = threads_.find_revocation_count();
  const auto check_early_reply = [&](EarlyReply* reply) {
    return revocation_count && revocation_count == threads_.find_revocation_count() ? reply
                                                                                    : nullptr;
  };
  const std::shared_ptr<Batch> batch = co_await start;
  const absl::Cleanup record_latency = [&, start_time = clock_.now()] {
    if (stream != nullptr) stream->record_latency(clock_.now() - start_time);
  };
  transfer.early_reply = check_early_reply(transfer.early_reply);
  if (batch && !is_write) {
    if (!batch->read) batch->read = std::make_shared<MergedRead>(clock_);
    // If the list times out, the calls that do not need the failed server have the other half.
    const auto read_list = [&](std::span<const IoRange> ranges, EarlyReply* early_reply) {
      return start_transfer({transfer.file,
                             transfer.thread_file,
                             ranges,
                             {.timeout = (deadline - clock_.now()) / 2,
                              .is_bulk = options.is_bulk,
                              .merged_call_count = batch->transfer_count},
                             check_early_reply(early_reply)},
                            /*is_write=*/false);
    };
    const std::optional<uint64_t> end_offset = co_await batch->read->read_ranges(
        transfer.ranges, std::exchange(transfer.early_reply, nullptr), read_list);
    if (end_offset) co_return *end_offset;
  }
  options.timeout = deadline - clock_.now();
  options.has_neighbors = batch && is_write;
  co_return co_await start_transfer(transfer, is_write, is_write ? batch.get() : nullptr);
}

Task<ClientPool::Result> ClientPool::start_transfer(Transfer transfer, bool is_write,
                                                    Batch* batch) {
  update_demand();
  const uint64_t cost = batch ? kTransferCost + batch->byte_count : compute_cost(transfer.ranges);
  std::optional<size_t> own_index;
  std::optional<size_t>& shared_index = batch ? batch->loop_index : own_index;
  if (!shared_index && is_lone_work(cost)) shared_index = kMainLoop;
  if (shared_index == kMainLoop || !can_use_threads(transfer, is_write))
    return run_on_main_loop(std::move(transfer), is_write);
  const FileLayout& layout = transfer.file.capability.layout;
  // Dividing so few servers would leave threads idle, and such a cluster has few nodes.
  if (!shared_index && has_small_cluster()) {
    shared_index = select_batch_loop(
        cost, [&](size_t index) { return has_routes(index, layout.group_count); });
  }
  TransferParts parts = divide_transfer(layout, transfer.ranges, [&](GroupId group) {
    // An open refreshes the fences only of the primaries that the main client has contacted.
    if (is_write && !main_client_.get_routes().is_active(group)) return kMainLoop;
    return shared_index ? *shared_index : select_group_loop(layout, group);
  });
  transfer.options.stripe_bound = main_client_.get_stripe_bound(layout);
  if (parts.size() == 1)
    return run_only_part(std::move(transfer), is_write, std::move(parts.front()));
  transfer.early_reply = nullptr;
  const bool is_ordered = is_write && transfer.ranges.size() == 1 &&
                          transfer.ranges.front().bytes.size() <= layout.stripe_size;
  return is_ordered ? write_ordered_parts(std::move(transfer), std::move(parts))
                    : run_parts(std::move(transfer), is_write, std::move(parts));
}

Task<ClientPool::Result> ClientPool::run_on_main_loop(Transfer transfer, bool is_write) {
  if (transfer.call != nullptr) transfer.options.call_start = &transfer.call->get_start(kMainLoop);
  ++running_count_;
  const absl::Cleanup remove_transfer = [this] { --running_count_; };
  co_return co_await call_client(main_client_, transfer.file, is_write, transfer.ranges,
                                 std::move(transfer.options));
}

Task<ClientPool::Result> ClientPool::run_parts(Transfer transfer, bool is_write,
                                               TransferParts parts) {
  size_t stripe_count = 0;
  for (const TransferPart& part : parts) stripe_count += part.fences.size();
  transfer.options.is_bulk |= stripe_count > kMaxLonePieces;
  std::vector<Task<Result>> tasks;
  for (TransferPart& part : parts) tasks.push_back(run_part(transfer, is_write, std::move(part)));
  bool is_complete = true;
  for (const Result& result : co_await wait_for_all(clock_, std::move(tasks))) {
    if (is_write || !needs_size_query(result)) LDFS_CO_RETURN_IF_ERROR(result.status());
    is_complete = is_complete && result.ok() && *result == kMaxFileSize;
  }
  if (is_complete) co_return kMaxFileSize;
  // The parts ran at different times, so only one reader can tell where the file ends.
  co_return co_await run_on_main_loop(std::move(transfer), is_write);
}

Task<ClientPool::Result> ClientPool::run_only_part(Transfer transfer, bool is_write,
                                                   TransferPart part) {
  const Result result = co_await run_part(transfer, is_write, std::move(part));
  if (is_write || !needs_size_query(result)) co_return result;
  co_return co_await run_on_main_loop(std::move(transfer), is_write);
}

// As in Client::write(), the two pieces run in order, and share one start and one timeout.
Task<ClientPool::Result> ClientPool::write_ordered_parts(Transfer transfer, TransferParts parts) {
  std::optional<SplitCall> call;
  if (transfer.call == nullptr) {
    const std::array groups = {parts[0].fences.front().group, parts[1].fences.front().group};
    transfer.call = &call.emplace(main_client_.record_call_start(groups), /*may_overlap=*/false);
  }
  const TimePoint deadline = clock_.now() + transfer.options.timeout;
  LDFS_CO_RETURN_IF_ERROR(
      (co_await run_part(transfer, /*is_write=*/true, std::move(parts[0]))).status());
  transfer.options.timeout = std::max(deadline - clock_.now(), transfer.options.timeout / 2);
  co_return co_await run_part(transfer, /*is_write=*/true, std::move(parts[1]));
}

Task<ClientPool::Result> ClientPool::run_part(Transfer transfer, bool is_write, TransferPart part) {
  transfer.ranges = part.ranges;
  if (part.loop_index == kMainLoop)
    co_return co_await run_on_main_loop(std::move(transfer), is_write);
  IoOptions& options = transfer.options;
  if (transfer.call != nullptr) options.call_start = &transfer.call->get_start(part.loop_index);
  RouteTable& routes = main_client_.get_routes();
  for (auto& [group, fence] : part.fences) fence = routes.get_fence(group);
  share_servers(part.loop_index);
  uint64_t server_revision_sum = 0;
  const auto start = [&](Client& client) {
    return call_thread_client(client, transfer.thread_file, is_write, part, options,
                              server_revision_sum);
  };
  const uint64_t cost = compute_cost(part.ranges);
  ThreadState& thread = get_state(part.loop_index);
  thread.running_cost += cost;
  ++running_count_;
  const absl::Cleanup remove_cost = [&] {
    thread.running_cost -= cost;
    --running_count_;
  };
  const Result result = co_await threads_.run_job(part.loop_index, start, transfer.early_reply);
  for (const auto& [group, fence] : part.fences) routes.raise_fence(group, fence);
  thread.server_revision_sum = std::max(thread.server_revision_sum, server_revision_sum);
  share_servers(part.loop_index);
  co_return result;
}

void ClientPool::post_work(Callback callback) {
  const size_t index =
      is_lone_work(kTransferCost)
          ? kMainLoop
          : select_batch_loop(kTransferCost, [](size_t /*index*/) { return true; });
  if (index == kMainLoop) {
    callback();
  } else {
    group_.send(kMainLoop, index, std::move(callback));
  }
}

void ClientPool::wait_for_work() {
  for (size_t index = 1; index < group_.size(); ++index) group_.run_and_wait(index, [] {});
}

}  // namespace ldfs
