#include "server/recovery/file_recorder.h"

#include "common/probe.h"
#include "protocol/recovery_messages.h"

namespace ldfs {
namespace {

constexpr size_t kMaxRecentFiles = 16384;
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kRetryDelay = 50ms;

}  // namespace

Status FileRecorder::record_file(const Capability& capability, GroupId group) {
  const auto& [inode, stripe_size, group_count] = capability.layout;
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
  if (is_frozen_ && !state.files.contains(inode)) {
    hit_probe<"server.write_delayed_by_recovery">();
    return make_refusal(Refusal::kBusy,
                        "the managers have not started since `ldfs manager recover` began");
  }
  if (recent_files_.size() >= kMaxRecentFiles) recent_files_.clear();
  recent_files_[inode] = capability.owner;
  waiters_.try_emplace(inode);
  GroupQueue& queue = queues_[group];
  queue.files.push_back({{inode, stripe_size, group_count}, uid, gid, change_time});
  journal_.add_record({.files = {queue.files.back()}});
  if (queue.task.empty()) queue.task.spawn(replicate_files(group, queue));
  return OkStatus();
}

// A former member may never answer.
void FileRecorder::handle_group_change(GroupId group) {
  const auto queue = queues_.find(group);
  if (queue == queues_.end()) return;
  queue->second.task.cancel_all();
  queue->second.task.spawn(replicate_files(group, queue->second));
}

Task<> FileRecorder::replicate_files(GroupId group, GroupQueue& queue) {
  // On a full file system the store may still have free segments. The journal retries its write.
  const auto is_finished = [](const Status& status) {
    return status.ok() || get_errno(status) == ENOSPC;
  };
  while (!queue.files.empty()) {
    const RecoveryRecord record{.files = queue.files};
    std::vector<Task<Status>> calls;
    for (const StoredMember& member : journal_.get_state().groups.at(group).members) {
      calls.push_back(store_on_server(member.server, record));
    }
    if (!std::ranges::all_of(co_await wait_for_all(runtime_.clock, std::move(calls)),
                             is_finished)) {
      co_await sleep_for(runtime_.clock, kRetryDelay);
      continue;
    }
    queue.files.erase(queue.files.begin(), queue.files.begin() + std::ssize(record.files));
    for (const StoredFile& file : record.files) {
      if (auto waiters = waiters_.extract(file.layout.inode)) {
        for (Callback& waiter : waiters.mapped()) waiter();
      }
    }
  }
}

Task<Status> FileRecorder::store_on_server(ServerId id, RecoveryRecord record) {
  const auto& servers = journal_.get_state().servers;
  if (!servers.contains(id)) co_return make_error(EAGAIN, "server {} is not in the map", id);
  const StoredServer& server = servers.at(id);
  if (server.name == server_name_) co_return co_await journal_.sync();
  if (channels_.contains(id) && channels_.at(id).get_address() != server.address) {
    channels_.erase(id);
  }
  Channel& channel =
      channels_.try_emplace(id, runtime_, server.address, credential_, Destination::make(id))
          .first->second;
  co_return (co_await channel.call(AddRecoveryRecordRequest{std::move(record)}, kRequestTimeout))
      .status();
}

}  // namespace ldfs
