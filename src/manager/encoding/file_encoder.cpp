#include "manager/encoding/file_encoder.h"

#include "common/log.h"
#include "common/probe.h"
#include "manager/encoding/idle_files.h"

namespace ldfs {
namespace {

// One job uses all servers. Small files mostly wait for syncs.
constexpr uint64_t kMaxConcurrentJobs = 2;
constexpr size_t kMaxQueuedJobs = 4096;
constexpr Duration kResultRetentionTime = 60s;
constexpr Duration kPagePause = 20ms;
constexpr Duration kMinScanInterval = 1s;
constexpr Duration kMaxScanInterval = 60s;

}  // namespace

FileEncoder::FileEncoder(ManagerContext& manager, NamespaceStore& names, CellController& cells,
                         EncodingContext::FlushFunction flush)
    : context_(manager, names, std::move(flush)),
      cells_(cells),
      job_slots_(clock_, kMaxConcurrentJobs) {
  if (manager.options.idle_encoding.idle_time > 0s) tasks_.spawn(encode_idle_files());
}

EncodeFileReply FileEncoder::poll_job(const FileLayout& layout, uint64_t job_id) {
  const InodeId inode = layout.inode;
  std::shared_ptr<Job> job;
  if (const auto found = jobs_.find({inode, job_id}); found != jobs_.end()) {
    job = found->second;
  } else if (const auto running = running_jobs_.find(inode); running != running_jobs_.end()) {
    job = running->second;
  } else if (running_jobs_.size() >= kMaxQueuedJobs) {
    return {.has_ended = true,
            .error_number = EAGAIN,
            .error_message = fmt::format("{} files wait for their encoding", kMaxQueuedJobs)};
  } else {
    job = std::make_shared<Job>(
        context_.get_manager().runtime.random.generate_uint64() | 1U,
        EncodingJob(context_, cells_, layout,
                    std::bind_front(&ShadowCollector::add_complete_shadow, &collector_)));
    running_jobs_[inode] = jobs_[{inode, job->id}] = job;
    tasks_.spawn(run_job(inode, job));
  }
  const Status result = job->result.value_or(OkStatus());
  return {job->id,
          job->result.has_value(),
          get_errno(result),
          get_message(result),
          job->steps.get_encoded_bytes(),
          job->steps.get_total_bytes()};
}

Task<> FileEncoder::run_job(InodeId inode, std::shared_ptr<Job> job) {
  // The caller is inside an operation of the namespace.
  co_await sleep_for(clock_, 1us);
  {
    const Semaphore::Permit permit = co_await job_slots_.acquire(1);
    co_await collector_.lock_file(inode);
    job->result = co_await job->steps.run();
    collector_.unlock_file(inode);
  }
  running_jobs_.erase(inode);
  job_ended_.notify_all();
  co_await sleep_for(clock_, kResultRetentionTime);
  jobs_.erase({inode, job->id});
}

Task<Status> FileEncoder::encode_file(FileLayout layout) {
  for (EncodeFileReply reply;; co_await job_ended_.wait()) {
    reply = poll_job(layout, reply.job_id);
    if (!reply.has_ended) continue;
    co_return reply.error_number == 0 ? OkStatus()
                                      : make_status(reply.error_number, reply.error_message);
  }
}

// A file whose encoding has failed counts as written at that time.
Task<> FileEncoder::encode_idle_files() {
  const IdleEncodingOptions& options = context_.get_manager().options.idle_encoding;
  std::map<InodeId, TimePoint> retry_times;
  Status last_failure;
  for (InodeId last_inode = 0;;) {
    co_await sleep_for(clock_, last_inode != 0 ? kPagePause
                                               : std::clamp(options.idle_time / 4, kMinScanInterval,
                                                            kMaxScanInterval));
    const auto page = co_await context_.execute([&](NamespaceView& view) {
      return list_idle_files(view, options, clock_.get_wall_time().time_since_epoch(), last_inode);
    });
    last_inode = page.ok() ? page->last_inode : 0;
    if (!page.ok()) continue;
    std::erase_if(retry_times, [&](const auto& entry) { return entry.second <= clock_.now(); });
    for (const FileLayout& layout : page->files) {
      if (retry_times.contains(layout.inode)) continue;
      hit_probe<"manager.idle_file_selected">();
      const Status status = co_await encode_file(layout);
      if (status.ok()) continue;
      retry_times[layout.inode] = clock_.now() + options.idle_time;
      if (std::exchange(last_failure, status) != status)
        log_warning("cannot encode the idle inode {}: {}", layout.inode, get_message(status));
    }
  }
}

}  // namespace ldfs
