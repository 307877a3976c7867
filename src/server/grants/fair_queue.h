#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <optional>
#include <vector>

#include "protocol/credential.h"

namespace ldfs {

// Start-time fair queueing: the job that has got the fewest bytes goes first, and its items in
// the order of arrival.
template <typename Item>
class FairQueue {
 public:
  bool empty() const { return size_ == 0; }
  size_t size() const { return size_; }

  // A job keeps up to `max_credit_bytes` of the share that it did not use. One with few clients has
  // no item here while its next request is in transit.
  void push_item(JobId job_id, Item item, uint64_t max_credit_bytes) {
    Job& job = get_job(job_id, max_credit_bytes);
    if (job.items.empty()) waiting_jobs_.emplace(job.served_bytes, job_id);
    job.items.push_back(std::move(item));
    ++size_;
  }

  // Charges a job for bytes that have bypassed the queue, if another job waits. Returns by how many
  // bytes it is then ahead of the others. Its credit, and such a lead, end at `max_credit_bytes`.
  std::optional<int64_t> charge_job(JobId job_id, uint64_t byte_count, uint64_t max_credit_bytes) {
    if (empty() || (waiting_jobs_.size() == 1 && get_first_job() == job_id)) return std::nullopt;
    Job& job = get_job(job_id, max_credit_bytes);
    const bool is_waiting = waiting_jobs_.erase({job.served_bytes, job_id}) != 0;
    const uint64_t other_bytes = std::max(virtual_bytes_, waiting_jobs_.begin()->first);
    job.served_bytes +=
        std::min(byte_count, subtract_saturating(other_bytes + max_credit_bytes, job.served_bytes));
    if (is_waiting) waiting_jobs_.emplace(job.served_bytes, job_id);
    return static_cast<int64_t>(job.served_bytes - other_bytes);
  }

  // Returns by how many bytes the first job is behind the others, for each of its items.
  uint64_t get_first_item_credit() const {
    const Job& job = jobs_.at(get_first_job());
    return subtract_saturating(virtual_bytes_, job.served_bytes) / job.items.size();
  }

  const Item& get_first_item() const { return jobs_.at(get_first_job()).items.front(); }
  JobId get_first_job() const { return waiting_jobs_.begin()->second; }

  // Removes the first item, and charges its job `byte_count`.
  Item pop_item(uint64_t byte_count) {
    const JobId job_id = get_first_job();
    waiting_jobs_.erase(waiting_jobs_.begin());
    Job& job = jobs_.at(job_id);
    Item item = std::move(job.items.front());
    job.items.pop_front();
    --size_;
    virtual_bytes_ = std::max(virtual_bytes_, job.served_bytes);
    job.served_bytes += byte_count;
    if (!job.items.empty()) waiting_jobs_.emplace(job.served_bytes, job_id);
    return item;
  }

 private:
  static constexpr size_t kMaxIdleJobCount = 64;

  struct Job {
    uint64_t served_bytes = 0;
    std::deque<Item> items;
  };

  Job& get_job(JobId job_id, uint64_t max_credit_bytes) {
    if (!jobs_.contains(job_id)) remove_idle_jobs();
    Job& job = jobs_[job_id];
    if (job.items.empty())
      job.served_bytes = std::max(job.served_bytes, virtual_bytes_ - max_credit_bytes);
    return job;
  }

  void remove_idle_jobs() {
    if (jobs_.size() < waiting_jobs_.size() + kMaxIdleJobCount) return;
    absl::erase_if(jobs_, [](const auto& entry) { return entry.second.items.empty(); });
  }

  absl::btree_map<JobId, Job> jobs_;
  absl::btree_set<std::pair<uint64_t, JobId>> waiting_jobs_;  // By `served_bytes`.
  // The highest `served_bytes` at which a job was served. It starts above any credit.
  uint64_t virtual_bytes_ = uint64_t{1} << 40;
  size_t size_ = 0;
};

}  // namespace ldfs
