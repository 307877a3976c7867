#include "server/recovery/file_recorder.h"

#include "common/probe.h"
#include "common/system_inode.h"

namespace ldfs {
namespace {

constexpr size_t kMaxRecentFiles = 16384;
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kRetryDelay = 50ms;

}  // namespace

Status FileRecorder::record_file(const Capability& capability, GroupId group) {
  const InodeId inode = capability.layout.inode;
  const auto& [uid, gid, change_time] = capability.owner;
  if (const auto recent = recent_files_.find(inode); recent != recent_files_.end()) {
    const FileOwner& owner = recent->second;
    if (change_time <= owner.change_time || (uid == owner.uid && gid == owner.gid)) {
      return OkStatus();
    }
  }
  const RecoveryState& state = journal_.get_state();
  if (state.deleted_inodes.contains_value(inode)) {
    return make_error(ENOENT, "inode {} is deleted", inode);
  }
  if (is_system_inode(inode)) return OkStatus();  // The namespace's root has its layout.
  if (is_frozen_ && !state.files.contains(inode)) {
    hit_probe<"server.write_delayed_by_recovery">();
    return make_refusal(Refusal::kBusy,
                        "the managers have not started since `ldfs manager recover` began");
  }
  if (recent_files_.size() + unrecorded_files_.size() >= kMaxRecentFiles) {
    recent_files_.clear();
    unrecorded_files_.clear();
  }
  unrecorded_files_.erase(inode);
  recent_files_[inode] = capability.owner;
  waiters_.try_emplace(inode);
  GroupQueue& queue = queues_[group];
  queue.files.push_back({convert_layout(capability.layout), uid, gid, change_time});
  journal_.add_record({.files = {queue.files.back()}});
  if (queue.task.empty()) queue.task.spawn(replicate_files(group, queue));
  return OkStatus();
}

Status FileRecorder::check_recorded(InodeId inode) const {
  if (!unrecorded_files_.contains(inode)) return OkStatus();
  return make_refusal(Refusal::kInterrupted, "the server has left the group that records inode {}",
                      inode);
}

Task<Status> FileRecorder::wait_until_recorded(InodeId inode) {
  while (waiters_.contains(inode)) {
    const Future<bool> released(runtime_.clock);
    waiters_.at(inode).emplace_back([released] { released.set_value(true); });
    co_await released;
  }
  co_return check_recorded(inode);
}

// A former member may never answer.
void FileRecorder::handle_group_change(GroupId group) {
  const auto queue = queues_.find(group);
  if (queue == queues_.end()) return;
  queue->second.task.cancel_all();
  queue->second.wait_start_times.clear();
  if (std::ranges::any_of(journal_.get_state().groups.at(group).members,
                          [this](const StoredMember& member) { return is_self(member.server); })) {
    queue->second.task.spawn(replicate_files(group, queue->second));
    return;
  }
  // This server may have left because it cannot reach the members.
  for (const StoredFile& file : std::exchange(queue->second.files, {})) {
    hit_probe<"server.file_recording_cancelled">();
    recent_files_.erase(file.layout.inode);
    unrecorded_files_.insert(file.layout.inode);
    release_waiters(file.layout.inode);
  }
}

bool FileRecorder::is_self(ServerId id) const {
  const auto& servers = journal_.get_state().servers;
  return servers.contains(id) && servers.at(id).name == server_name_;
}

void FileRecorder::release_waiters(InodeId inode) {
  if (auto waiters = waiters_.extract(inode)) {
    for (Callback& waiter : waiters.mapped()) waiter();
  }
}

// The sync of a journal takes longer than a record, so only the time after a timeout is a stall.
void FileRecorder::report_stalls(std::map<ServerId, PeerReport>& reports) const {
  for (const auto& [group, queue] : queues_) {
    for (const auto& [server, start_time] : queue.wait_start_times) {
      const Duration stall_time = runtime_.clock.now() - start_time - kRequestTimeout;
      if (stall_time <= 0s) continue;
      reports[server].stall_time = std::max(reports[server].stall_time, stall_time);
    }
  }
}

Task<> FileRecorder::replicate_files(GroupId group, GroupQueue& queue) {
  while (!queue.files.empty()) {
    const RecoveryRecord record{.files = queue.files};
    std::vector<Task<Status>> calls;
    const std::vector<StoredMember> members = journal_.get_state().groups.at(group).members;
    calls.reserve(members.size());
    for (const StoredMember& member : members) {
      calls.push_back(store_on_member(queue, member.server, {record, group}));
    }
    co_await wait_for_all(runtime_.clock, std::move(calls));
    if (!queue.wait_start_times.empty()) {
      co_await sleep_for(runtime_.clock, kRetryDelay);
      continue;
    }
    queue.files.erase(queue.files.begin(), queue.files.begin() + std::ssize(record.files));
    for (const StoredFile& file : record.files) release_waiters(file.layout.inode);
  }
}

Task<Status> FileRecorder::store_on_member(GroupQueue& queue, ServerId id,
                                           AddRecoveryRecordRequest request) {
  queue.wait_start_times.try_emplace(id, runtime_.clock.now());
  const Status status = co_await store_on_server(id, std::move(request));
  // On a full file system the store may still have free segments. The journal retries its write.
  if (status.ok() || get_errno(status) == ENOSPC) queue.wait_start_times.erase(id);
  co_return status;
}

Task<Status> FileRecorder::store_on_server(ServerId id, AddRecoveryRecordRequest request) {
  const auto& servers = journal_.get_state().servers;
  if (!servers.contains(id)) co_return make_error(EAGAIN, "server {} is not in the map", id);
  const StoredServer& server = servers.at(id);
  if (is_self(id)) co_return co_await journal_.sync();
  if (channels_.contains(id) && channels_.at(id).get_address() != server.address) {
    channels_.erase(id);
  }
  Channel& channel =
      channels_.try_emplace(id, runtime_, server.address, credential_, Destination::make(id))
          .first->second;
  co_return (co_await channel.call(std::move(request), kRequestTimeout)).status();
}

}  // namespace ldfs
