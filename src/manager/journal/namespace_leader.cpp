#include "manager/journal/namespace_leader.h"

#include "common/log.h"
#include "common/probe.h"
#include "manager/recovery/namespace_repair.h"
#include "namespace/inode_allocator.h"
#include "namespace/unlinked_files.h"
#include "protocol/request_outcome.h"

namespace ldfs {
namespace {

constexpr Duration kRetryDelay = 50ms;
// Exceeds the inodes of the frames that the servers had not acknowledged.
constexpr InodeId kMinSkippedInodeCount = InodeId{1} << 21U;

}  // namespace

struct NamespaceLeader::Generation {
  Generation(ManagerContext& manager, NamespaceVoter& voter) : context(manager, voter) {}

  GenerationContext context;
  TimePoint start_time = context.clock.now();
  Takeover takeover{context};
  std::optional<NamespaceLog> log;
  std::optional<JournalWriter> writer;
  bool is_serving = false;
  TaskGroup task;
};

NamespaceLeader::NamespaceLeader(ManagerContext& context, NamespaceCache& cache,
                                 NamespaceLeaderHooks hooks)
    : context_(context), hooks_(std::move(hooks)), voter_(context.runtime.random, cache, [this] {
        is_impaired_ = false;
        // By then the election has shown which manager leads.
        if (!task_.empty()) restart_generation(context_.options.leader_timeout / 3);
      }) {}

NamespaceLeader::~NamespaceLeader() = default;

void NamespaceLeader::take_lead() {
  if (task_.empty()) restart_generation(0s);
  if (!generation_) return;
  const Generation& generation = *generation_;
  if (generation.context.voter_names != list_voter_names(context_)) {
    restart_generation(0s);
  } else if (clock_.now() - generation.start_time >= context_.options.leader_timeout) {
    is_impaired_ = generation.log ? !generation.log->get_stall_status().ok() &&
                                        !generation.log->reaches_majority()
                                  : !generation.takeover.reaches_majority();
  }
}

void NamespaceLeader::stop_leading() {
  task_.cancel_all();
  end_generation();
  failure_ = OkStatus();
}

void NamespaceLeader::end_generation() {
  generation_number_ = 0;
  generation_.reset();
}

void NamespaceLeader::restart_generation(Duration delay) {
  stop_leading();
  task_.spawn(run_generations(delay));
}

Task<> NamespaceLeader::run_generations(Duration delay) {
  for (;; delay = kRetryDelay) {
    co_await sleep_for(clock_, delay);
    if (!hooks_.check_leadership().ok()) continue;
    generation_ = std::make_unique<Generation>(context_, voter_);
    generation_->task.spawn(start_generation(*generation_));
    const Status status = co_await generation_->context.failure;
    end_generation();
    hit_probe<"namespace.generation_failed">();
    if (std::exchange(failure_, status) != status) {
      log_warning("a generation of the namespace has ended: {}", get_message(status));
    }
    is_impaired_ |= get_errno(status) == ENOSPC || get_errno(status) == EIO;
  }
}

Task<> NamespaceLeader::start_generation(Generation& generation) {
  if (const Status status = co_await prepare_namespace(generation); !status.ok()) {
    co_return generation.context.report_failure(status);
  }
  log_info("generation {} of the namespace serves after {} ms",
           generation.context.roots.get_generation().number,
           (clock_.now() - generation.start_time) / 1ms);
  generation.is_serving = true;
  generation_number_ = ++served_generation_count_;
  failure_ = OkStatus();
  is_impaired_ = false;
}

Task<Status> NamespaceLeader::prepare_namespace(Generation& generation) {
  const StatusOr<TakeoverResult> takeover = co_await generation.takeover.run();
  LDFS_CO_RETURN_IF_ERROR(takeover.status());
  NamespaceLog& log = generation.log.emplace(generation.context, *takeover);
  co_await log.wait_for_commit();
  if (takeover->has_read_journal) {
    // The random part separates two starts from the same backup.
    const uint64_t count =
        kMinSkippedInodeCount + (context_.runtime.random.generate_uint64() % kMinSkippedInodeCount);
    LDFS_CO_RETURN_IF_ERROR(
        co_await log.execute([count](NamespaceView& view) { return skip_inodes(view, count); }));
  }
  LDFS_CO_RETURN_IF_ERROR(co_await repair_namespace(clock_, context_.key_value_store, log));
  generation.writer.emplace(generation.context, log, hooks_.journal);
  co_return OkStatus();
}

Status NamespaceLeader::check_serving() const {
  if (generation_ && generation_->is_serving) return generation_->log.value().get_stall_status();
  Status reason = task_.empty() ? make_error(EAGAIN, "the manager does not lead") : failure_;
  if (generation_ && reason.ok()) reason = generation_->takeover.get_wait_status();
  if (reason.ok()) reason = hooks_.check_leadership();
  return make_outcome_error(RequestOutcome::kNotApplied, "the namespace is unavailable: {}",
                            reason.ok() ? "a new leader is starting" : get_message(reason));
}

Task<Status> NamespaceLeader::run_operation(absl::FunctionRef<void(NamespaceView&)> run) {
  LDFS_CO_RETURN_IF_ERROR(check_serving());
  co_return co_await generation_->log.value().run_operation(run);
}

Task<Status> NamespaceLeader::confirm_reads(
    uint64_t generation_number, std::span<const OpenedFile> opened_files,
    absl::FunctionRef<Status(const NamespaceView&)> admit_opens) {
  if (generation_number != generation_number_) {
    co_return make_outcome_status(RequestOutcome::kNotApplied, "the generation has ended");
  }
  for (const OpenedFile& file : opened_files) {
    if (!is_creation_stored(file.inode))
      co_return make_error(EAGAIN, "the servers may lack the creation of inode {}", file.inode);
  }
  co_return co_await execute([&](NamespaceView& view) {
    Status status = raise_revisions(view, opened_files);
    if (status.ok()) status = admit_opens(view);
    if (!status.ok()) view.discard_writes();
    return status;
  });
}

// A new generation has every committed frame, so it can flush those of its predecessor.
Task<Status> NamespaceLeader::flush_frames(FlushLevel level, FileRemoval removal) {
  if (const Status status = check_serving(); !status.ok()) {
    co_return make_outcome_status(RequestOutcome::kUnknown, get_message(status));
  }
  co_return co_await generation_->writer.value().flush_frames(level, removal);
}

bool NamespaceLeader::is_creation_stored(InodeId inode) const {
  return generation_ && generation_->is_serving &&
         inode < generation_->log.value().get_stored_inode_limit();
}

InodeSet NamespaceLeader::select_unstored_replacements(const InodeSet& inodes) {
  if (!check_serving().ok()) return inodes;
  const Revision stored_revision = generation_->log.value().read_stored_revision();
  // A damaged cache has been emptied.
  if (generation_->context.failure.is_ready()) return inodes;
  InodeSet selected;
  for (const auto& [begin, end] : inodes.intervals) {
    for (InodeId inode = begin; inode < end; ++inode) {
      const auto key = voter_.get_frames().get_cache().read_key(make_replacement_key(inode));
      if (!key.ok()) {
        generation_->context.report_failure(voter_.check_cache_status(key.status()));
        return inodes;
      }
      if (key->revision > stored_revision) selected.insert({inode, inode + 1});
    }
  }
  return selected;
}

Status NamespaceLeader::prepare_flush(FlushLevel level) {
  LDFS_RETURN_IF_ERROR(check_serving());
  return generation_->writer.value().prepare_flush(level);
}

Status NamespaceLeader::check_journal_space() const {
  LDFS_RETURN_IF_ERROR(check_serving());
  return generation_->writer.value().check_space();
}

std::optional<Problem> NamespaceLeader::find_mirror_problem() const {
  return check_serving().ok() ? generation_->writer.value().find_mirror_problem() : std::nullopt;
}

std::optional<Problem> NamespaceLeader::find_redundancy_problem() const {
  std::optional<std::string> name;
  if (check_serving().ok()) {
    if (auto problem = generation_->writer.value().find_problem()) return problem;
    name = generation_->log.value().find_lagging_voter();
  } else if (!voter_.is_current()) {
    name = context_.options.name;
  }
  if (!name) return std::nullopt;
  return Problem{fmt::format("manager {} is catching up with the namespace", *name), "none needed"};
}

}  // namespace ldfs
