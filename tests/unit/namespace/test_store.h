// A NamespaceStore that any number of managers can use at once. Its frames are keys of the
// simulator's database, so that they get that database's faults.
#pragma once

#include <memory>
#include <vector>

#include "common/codec.h"
#include "namespace/cache/memory_cache.h"
#include "namespace/cache/namespace_overlay.h"
#include "namespace/namespace_store.h"
#include "protocol/request_outcome.h"
#include "runtime/future.h"
#include "simulator/simulated_key_value_store.h"

namespace ldfs {

class TestJournal {
 public:
  TestJournal(KeyValueDatabase& database, Clock& clock)
      : database_(database), cache_(clock, contents_) {}

  // Applies the committed frames first.
  MemoryCache& get_cache() {
    for (const auto& entries = database_.get_entries(); entries.contains(make_next_key());) {
      const auto frame = decode<Frame>(entries.at(make_next_key()).value).value();
      ++frame_count_;
      LDFS_CHECK(cache_.apply_changes(frame.changes, {{.revision = frame.revision}}).ok());
    }
    return cache_;
  }
  const MemoryCacheContents::KeyMap& get_keys() {
    get_cache();
    return contents_.keys;
  }
  Revision get_revision() {
    return get_cache().get_position().value_or(NamespacePosition{}).revision;
  }

  uint64_t get_visited_key_count() const { return cache_.get_visited_key_count(); }

  // Appends `changes`, or only confirms the end of the journal if there are none.
  Transaction make_transaction(std::vector<KeyValue> changes, Revision revision) {
    Transaction transaction{.comparisons = {{make_next_key(), 0}}};
    if (changes.empty()) return transaction;
    transaction.puts = {{make_next_key(), encode(Frame{std::move(changes), revision})}};
    return transaction;
  }

  void put_key(std::string key, std::string value) {
    const Revision revision = get_revision() + 1;
    database_.apply_transaction(
        make_transaction({{std::move(key), std::move(value), revision}}, revision));
  }

 private:
  struct Frame {
    std::vector<KeyValue> changes;
    Revision revision = 0;
  };

  class CountingCache : public MemoryCache {
   public:
    using MemoryCache::MemoryCache;

    StatusOr<std::vector<KeyValue>> read_range(const KeyRange& range) const override {
      StatusOr<std::vector<KeyValue>> entries = MemoryCache::read_range(range);
      if (entries.ok()) visited_key_count_ += entries->size();
      return entries;
    }
    uint64_t get_visited_key_count() const { return visited_key_count_; }

   private:
    mutable uint64_t visited_key_count_ = 0;
  };

  std::string make_next_key() const { return fmt::format("frame/{}", frame_count_); }

  KeyValueDatabase& database_;
  MemoryCacheContents contents_;
  CountingCache cache_;
  uint64_t frame_count_ = 0;
};

class TestStore : public NamespaceStore {
 public:
  TestStore(Clock& clock, TestJournal& journal, KeyValueStore& store)
      : clock_(clock), journal_(journal), store_(store) {
    tasks_.spawn(run_batches());
  }

 private:
  struct Job {
    absl::FunctionRef<void(NamespaceView&)> run;
    Future<Status> result;
  };

  Task<Status> run_operation(absl::FunctionRef<void(NamespaceView&)> run) override {
    const auto job = std::make_shared<Job>(Job{run, Future<Status>(clock_)});
    jobs_.push_back(job);
    job_added_.notify_all();
    co_return co_await job->result;
  }

  Task<> run_batches() {
    while (true) {
      while (jobs_.empty()) co_await job_added_.wait();
      size_t job_count = 0;
      const auto result = co_await store_.execute(run_jobs(job_count));
      if (result.ok() && !result->succeeded) continue;
      for (; job_count != 0; --job_count, jobs_.pop_front()) {
        const std::shared_ptr<Job> job = jobs_.front().lock();
        if (!job) continue;
        job->result.set_value(result.ok() ? OkStatus()
                                          : make_outcome_status(RequestOutcome::kUnknown, "lost"));
      }
    }
  }

  Transaction run_jobs(size_t& job_count) {
    NamespaceOverlay overlay(journal_.get_cache());
    Revision revision = journal_.get_revision();
    std::vector<KeyValue> changes;
    for (size_t byte_count = 0; job_count < jobs_.size() && byte_count < 256 * kKiB; ++job_count) {
      const std::shared_ptr<Job> job = jobs_[job_count].lock();
      if (!job) continue;
      NamespaceView view(overlay, revision);
      job->run(view);
      if (view.get_writes().empty()) continue;
      overlay.add_writes(view.get_writes(), ++revision);
      for (const auto& [key, value] : view.get_writes()) {
        changes.push_back({key, value.value_or(""), value ? revision : 0});
        byte_count += key.size() + changes.back().value.size();
      }
    }
    return journal_.make_transaction(std::move(changes), revision);
  }

  Clock& clock_;
  TestJournal& journal_;
  KeyValueStore& store_;
  std::deque<std::weak_ptr<Job>> jobs_;
  Condition job_added_{clock_};
  TaskGroup tasks_;
};

}  // namespace ldfs
