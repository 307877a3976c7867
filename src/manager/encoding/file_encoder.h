#pragma once

#include <map>
#include <memory>

#include "manager/encoding/encoding_job.h"
#include "manager/encoding/shadow_collector.h"
#include "runtime/semaphore.h"

namespace ldfs {

// Runs the encodings that clients request, and those of idle files. It exists while its manager
// leads.
class FileEncoder {
 public:
  FileEncoder(ManagerContext& manager, NamespaceStore& names, CellController& cells,
              EncodingContext::FlushFunction flush);

  // Serves an EncodeFileRequest.
  EncodeFileReply poll_job(const FileLayout& layout, uint64_t job_id);

 private:
  struct Job {
    uint64_t id = 0;
    EncodingJob steps;
    std::optional<Status> result;
  };

  Task<> run_job(InodeId inode, std::shared_ptr<Job> job);
  Task<> encode_idle_files();
  Task<Status> encode_file(FileLayout layout);

  EncodingContext context_;
  Clock& clock_ = context_.get_clock();
  CellController& cells_;
  ShadowCollector collector_{context_, cells_};
  Semaphore job_slots_;
  // By inode and id. An ended job stays for a while, for the clients that poll it.
  std::map<std::pair<InodeId, uint64_t>, std::shared_ptr<Job>> jobs_;
  std::map<InodeId, std::shared_ptr<Job>> running_jobs_;
  Condition job_ended_{clock_};
  TaskGroup tasks_;
};

}  // namespace ldfs
