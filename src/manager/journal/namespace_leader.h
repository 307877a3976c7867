#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>

#include "manager/journal/journal_writer.h"
#include "namespace/concurrent_reads.h"

namespace ldfs {

struct NamespaceLeaderHooks {
  JournalHooks journal;
  // Fails while a takeover would only disturb another leader.
  std::function<Status()> check_leadership;
};

// Every manager has one. While that manager leads, it starts a generation, and another after each
// failure. Operations fail with kNotApplied at all other times.
class NamespaceLeader : public NamespaceStore {
 public:
  // The hooks run only between take_lead() and stop_leading().
  NamespaceLeader(ManagerContext& context, NamespaceCache& cache, NamespaceLeaderHooks hooks);
  NamespaceLeader(const NamespaceLeader&) = delete;
  NamespaceLeader& operator=(const NamespaceLeader&) = delete;
  ~NamespaceLeader() override;

  // Call one of these after each round of the election.
  void take_lead();
  void stop_leading();

  NamespaceVoter& get_voter() { return voter_; }
  // Whether this manager has failed to reach a majority of the voters, or to use its cache, and has
  // heard of no other leader since. Another manager should then lead.
  bool is_impaired() const { return is_impaired_; }

  Task<Status> run_operation(absl::FunctionRef<void(NamespaceView&)> run) override;
  // Thread-safe. 0 unless a generation serves, and unique to that one. The cache then has each
  // change that any reply has shown, and only committed ones.
  const std::atomic<uint64_t>& get_generation_number() const { return generation_number_; }
  // For reads of the cache that have run since get_generation_number() gave `generation_number`.
  // Their results may be sent once it has succeeded. `admit_opens` can veto the writes for
  // `opened_files`.
  Task<Status> confirm_reads(uint64_t generation_number, std::span<const OpenedFile> opened_files,
                             absl::FunctionRef<Status(const NamespaceView&)> admit_opens);
  // As in JournalWriter.
  Task<Status> flush_frames(FlushLevel level, FileRemoval removal = {});
  Status prepare_flush(FlushLevel level);
  Status check_journal_space() const;
  // Whether the servers are known to have stored the frame that created `inode`.
  bool is_creation_stored(InodeId inode) const;
  // Returns those of the unlinked `inodes` whose make_replacement_key() the servers may lack. A
  // recovery would undo that rename, so their data must stay.
  InodeSet select_unstored_replacements(const InodeSet& inodes);
  // Fails with kNotApplied, and says why, unless operations run.
  Status check_serving() const;
  // Set while the namespace has fewer copies than it should.
  std::optional<Problem> find_redundancy_problem() const;
  // As JournalWriter::find_mirror_problem(), while this manager serves the namespace.
  std::optional<Problem> find_mirror_problem() const;

 private:
  struct Generation;

  void end_generation();
  void restart_generation(Duration delay);
  Task<> run_generations(Duration delay);
  Task<> start_generation(Generation& generation);
  Task<Status> prepare_namespace(Generation& generation);

  ManagerContext& context_;
  Clock& clock_ = context_.runtime.clock;
  NamespaceLeaderHooks hooks_;
  NamespaceVoter voter_;
  bool is_impaired_ = false;
  Status failure_;  // Of the last generation, until the next one serves.
  uint64_t served_generation_count_ = 0;
  std::atomic<uint64_t> generation_number_ = 0;
  std::unique_ptr<Generation> generation_;
  TaskGroup task_;
};

}  // namespace ldfs
