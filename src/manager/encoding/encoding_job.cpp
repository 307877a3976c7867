#include "manager/encoding/encoding_job.h"

#include "common/probe.h"
#include "manager/encoding/released_versions.h"
#include "namespace/usage/accounts.h"

namespace ldfs {
namespace {

constexpr uint64_t kMaxRequestBytes = 4 * kMiB;
constexpr uint64_t kMaxRequestStripes = 64;
constexpr size_t kRequestsPerServer = 2;
// A server that restarts loses the cells that it has not synced.
constexpr int kMaxStoreAttempts = 4;
// While clients keep the cluster busy, the encoding takes one part in this many of the time.
constexpr int kBusyTimeDivisor = 40;
constexpr Duration kMaxYieldTime = 30s;
constexpr Duration kBusyPollInterval = 100ms;
// Holes become zeros, so a shadow is refused if they would more than double it, unless it is small.
constexpr uint64_t kMinSparseFileBytes = 64 * kMiB;

Status make_lost_cells_error(GroupId group) {
  hit_probe<"manager.cells_lost_before_release">();
  return make_error(EAGAIN, "a server has lost cells of group {} during the encoding", group);
}

}  // namespace

Task<Status> EncodingJob::run() {
  const Status status = co_await run_steps();
  if (!status.ok() && get_errno(status) != EALREADY) co_return status;
  co_return co_await context_.flush_changes();
}

Task<Status> EncodingJob::run_steps() {
  const InodeId inode = layout_.inode;
  const StatusOr<FileEncoding> encoding = co_await context_.execute(
      [inode](NamespaceView& view) { return read_file_encoding(view, inode); });
  if (!encoding.ok() || encoding->is_clean) co_return encoding.status();

  std::shared_ptr<void> table_lock = co_await cells_.lock_tables();
  // Each flush precedes the first step that a recovered namespace must know of.
  LDFS_CO_RETURN_IF_ERROR(co_await add_shadow());
  LDFS_CO_RETURN_IF_ERROR(co_await context_.flush_changes());
  hit_probe<"manager.encoding_begun">();
  LDFS_CO_RETURN_IF_ERROR(co_await store_cells());
  LDFS_CO_RETURN_IF_ERROR(co_await context_.execute(
      [&](NamespaceView& view) { return complete_shadow(view, inode, shadow_.generation); }));
  LDFS_CO_RETURN_IF_ERROR(co_await context_.flush_changes());
  hit_probe<"manager.shadow_completed">();
  on_complete_(shadow_);
  table_lock.reset();
  // A disk may have been lost since, or a former leader may have moved a position.
  std::vector<GroupId> groups = list_stripe_groups();
  LDFS_CO_RETURN_IF_ERROR(co_await commit_groups(groups));
  if (!groups.empty()) co_return make_lost_cells_error(groups.front());
  // The groups without a stripe get the reference too, since a writer could extend the file there.
  LDFS_CO_RETURN_IF_ERROR(co_await context_.run_for_groups(
      layout_, [this](size_t group) { return release_copies(group); }));
  LDFS_CO_RETURN_IF_ERROR(co_await store_released_versions(context_, layout_, shadow_.generation));
  co_await cells_.record_placement();
  LDFS_CO_RETURN_IF_ERROR(co_await context_.execute([&](NamespaceView& view) {
    LDFS_RETURN_IF_ERROR(mark_file_clean(view, inode, shadow_.generation));
    // The file now outlives its groups, which may not have reported their bytes yet.
    AccountUpdate accounts(view);
    LDFS_RETURN_IF_ERROR(accounts.set_group_bytes(inode, group_bytes_));
    return accounts.write_changes();
  }));
  hit_probe<"manager.file_marked_clean">();
  co_return OkStatus();
}

Task<Status> EncodingJob::take_fence(GroupId group, GetEncodingFenceReply& total) {
  const auto reply = co_await context_.call_primary(GetEncodingFenceRequest{{group, layout_}});
  LDFS_CO_RETURN_IF_ERROR(reply.status());
  fences_[group] = reply->fence;
  group_bytes_[group] = {group, reply->data_bytes};
  total.size = std::max(total.size, reply->size);
  total.data_bytes += reply->data_bytes;
  total.generation = std::max(total.generation, reply->generation);
  co_return OkStatus();
}

Task<Status> EncodingJob::add_shadow() {
  fences_.resize(layout_.group_count);
  group_bytes_.resize(layout_.group_count);
  GetEncodingFenceReply total;
  LDFS_CO_RETURN_IF_ERROR(co_await context_.run_for_groups(
      layout_, [&](size_t group) { return take_fence(group, total); }));
  if (total.size > std::max(2 * total.data_bytes, kMinSparseFileBytes)) {
    co_return make_error(EINVAL, "the file is too sparse to encode: {} of its {} bytes are data",
                         total.data_bytes, total.size);
  }
  const StatusOr<uint32_t> data_cell_count =
      co_await cells_.prepare_code(make_shadow(layout_, {}, total.size).size);
  LDFS_CO_RETURN_IF_ERROR(data_cell_count.status());
  const StatusOr<ShadowReference> reference = co_await context_.execute([&](NamespaceView& view) {
    return begin_shadow(view, layout_.inode, total.generation, *data_cell_count, total.size);
  });
  LDFS_CO_RETURN_IF_ERROR(reference.status());
  shadow_ = make_shadow(layout_, *reference, total.size);
  co_return OkStatus();
}

// The commits come last, so that they share the servers' syncs.
Task<Status> EncodingJob::store_cells() {
  std::vector<GroupId> groups = list_stripe_groups();
  for (int attempt = 0; attempt < kMaxStoreAttempts; ++attempt) {
    LDFS_CO_RETURN_IF_ERROR(
        co_await run_for_each(clock_, groups.size(),
                              kRequestsPerServer * context_.get_manager().monitor.get_view().size(),
                              [&](size_t index) { return encode_group(groups[index]); }));
    LDFS_CO_RETURN_IF_ERROR(co_await commit_groups(groups));
    if (groups.empty()) co_return OkStatus();
    hit_probe<"manager.group_encoded_again">();
  }
  co_return make_lost_cells_error(groups.front());
}

std::vector<GroupId> EncodingJob::list_stripe_groups() const {
  std::vector<GroupId> groups(std::min<uint64_t>(shadow_.count_stripes(), layout_.group_count));
  for (uint64_t index = 0; index < groups.size(); ++index)
    groups[index] = locate_group(layout_, index * layout_.stripe_size);
  return groups;
}

Task<Status> EncodingJob::commit_groups(std::vector<GroupId>& groups) {
  const std::vector<GroupId> all_groups = std::exchange(groups, {});
  co_return co_await run_for_each(clock_, all_groups.size(), kMaxSmallRequests, [&](size_t index) {
    return commit_group(all_groups[index], groups);
  });
}

Task<Status> EncodingJob::commit_group(GroupId group, std::vector<GroupId>& incomplete_groups) {
  const auto reply =
      co_await context_.call_primary(CommitStripesRequest{{group, layout_}, shadow_});
  if (get_errno(reply.status()) != ENODATA) co_return reply.status();
  incomplete_groups.push_back(group);
  co_return OkStatus();
}

Task<Status> EncodingJob::encode_group(GroupId group) {
  const std::vector<uint64_t> indexes = list_group_stripes(shadow_, group);
  const size_t max_count = std::min(kMaxRequestStripes, kMaxRequestBytes / layout_.stripe_size);
  for (std::span rest(indexes); !rest.empty();) {
    const std::span batch = rest.first(std::min(rest.size(), max_count));
    const TimePoint start_time = clock_.now();
    const auto reply = co_await context_.call_primary(EncodeStripesRequest{
        {group, layout_}, shadow_, fences_[group], {batch.begin(), batch.end()}});
    LDFS_CO_RETURN_IF_ERROR(reply.status());
    encoded_bytes_ += batch.size() * layout_.stripe_size;
    rest = rest.subspan(batch.size());
    co_await yield_to_clients(clock_.now() - start_time);
  }
  co_return OkStatus();
}

Task<> EncodingJob::yield_to_clients(Duration step_time) {
  const ManagerContext& manager = context_.get_manager();
  const TimePoint deadline = clock_.now() + std::min(kBusyTimeDivisor * step_time, kMaxYieldTime);
  while (manager.monitor.get_meter().is_busy(manager.options.control) && clock_.now() < deadline) {
    hit_probe<"manager.encoding_yielded">();
    co_await sleep_for(clock_, std::min(kBusyPollInterval, deadline - clock_.now()));
  }
}

Task<Status> EncodingJob::release_copies(GroupId group) {
  const ReleaseCopiesRequest request{{group, layout_}, get_reference(), fences_[group]};
  co_return (co_await context_.call_primary(request)).status();
}

}  // namespace ldfs
