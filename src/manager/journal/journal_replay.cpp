#include "manager/journal/journal_replay.h"

#include <array>
#include <ranges>

#include "common/log.h"
#include "common/probe.h"
#include "manager/journal/system_files.h"
#include "manager/recovery/namespace_repair.h"
#include "namespace/legacy/legacy_namespace.h"

namespace ldfs {
namespace {

Status make_silent_group_error(GroupId group) {
  return make_error(EAGAIN,
                    "the servers of group {}, which stores its journal, do not answer; start "
                    "them, or run `ldfs server remove` for a lost one",
                    group);
}

class JournalReplay {
 public:
  JournalReplay(GenerationContext& context, std::vector<ServerId> omitted_servers)
      : context_(context), omitted_servers_(std::move(omitted_servers)) {}

  Task<StatusOr<bool>> run() {
    const std::optional<NamespacePosition> position = frames_.get_position();
    // A later generation has started from all frames that the files had acknowledged.
    if (position && position->generation > root_.generation) co_return true;
    if (!root_.snapshot) {
      has_lost_changes_ = may_lose_changes_;
      if (!position) LDFS_CO_RETURN_IF_ERROR(co_await import_namespace());
      co_return false;
    }
    if (position && position->offset >= root_.snapshot->journal_offset) {
      has_recent_cache_ = position->generation == root_.generation && !frames_.is_partial();
      if (!has_recent_cache_) LDFS_CO_RETURN_IF_ERROR(mark_partial());
      LDFS_CO_RETURN_IF_ERROR(co_await replay_files());
      // Otherwise the cache may have frames that a takeover has discarded.
      if (has_recent_cache_ || frames_.get_position() != position) co_return check_result();
    }
    has_recent_cache_ = false;
    const StatusOr<bool> is_loaded = co_await load_snapshot(*root_.snapshot);
    LDFS_CO_RETURN_IF_ERROR(is_loaded.status());
    if (!*is_loaded && !frames_.get_position()) {
      LDFS_CO_RETURN_IF_ERROR(co_await import_namespace());
    }
    LDFS_CO_RETURN_IF_ERROR(mark_partial());
    LDFS_CO_RETURN_IF_ERROR(co_await replay_files());
    co_return check_result();
  }

  bool has_lost_changes() const { return has_lost_changes_; }

 private:
  Status mark_partial() {
    context_.voter.release_cache();
    return frames_.set_partial(true);
  }

  Task<Status> import_namespace() {
    NamespaceCache& cache = context_.voter.release_cache();
    const Status status = co_await import_legacy_namespace(context_.manager.key_value_store, cache);
    if (get_errno(status) != ESTALE || !may_lose_changes_) co_return status;
    LDFS_CO_RETURN_IF_ERROR(cache.clear_contents());
    co_return cache.apply_changes({}, NamespacePosition{});
  }

  // Returns false if the snapshot is lost. A cache that has contents keeps them in that case.
  Task<StatusOr<bool>> load_snapshot(const SnapshotFile& snapshot) {
    if (frames_.get_position()) {
      const StatusOr<bool> is_whole = co_await read_snapshot(snapshot, nullptr);
      if (!is_whole.value_or(false)) co_return is_whole;
    }
    hit_probe<"namespace.snapshot_loaded">();
    log_info("loading a snapshot of the namespace, of {} bytes", snapshot.size);
    SnapshotLoader loader(context_.voter.release_cache());
    co_return co_await read_snapshot(snapshot, &loader);
  }

  Task<StatusOr<bool>> read_snapshot(const SnapshotFile& snapshot, SnapshotLoader* loader) {
    for (uint64_t offset = 0; offset < snapshot.size;) {
      const auto part =
          co_await read_system_file(context_.manager, snapshot.file, offset, omitted_servers_);
      LDFS_CO_RETURN_IF_ERROR(part.status());
      if (part->bytes.empty()) {
        LDFS_CO_RETURN_IF_ERROR(accept_loss(snapshot.file, part->silent_domain_count));
        co_return false;
      }
      if (loader != nullptr) LDFS_CO_RETURN_IF_ERROR(loader->add_bytes(part->bytes.view()));
      offset += part->bytes.size();
    }
    co_return true;
  }

  // A newer file can be shorter than an older one, until its leader has written the last frames
  // again.
  Task<Status> replay_files() {
    const std::vector<JournalFile>& files = root_.journal_files;
    for (bool has_advanced = true; has_advanced;) {
      const uint64_t offset = get_offset();
      has_advanced = false;
      bool is_newest = true;
      for (size_t index = files.size(); index-- != 0 && !has_advanced;) {
        if (files[index].start_offset > offset) continue;
        uint64_t end_offset = UINT64_MAX;
        for (const JournalFile& newer : files | std::views::drop(index + 1)) {
          if (newer.start_offset > offset) end_offset = std::min(end_offset, newer.start_offset);
        }
        LDFS_CO_RETURN_IF_ERROR(co_await replay_file(files[index], end_offset));
        has_advanced = get_offset() != offset;
        // A delayed write to the newer file could later hide these frames.
        if (has_advanced && !is_newest) {
          hit_probe<"namespace.older_file_replayed">();
          is_intact_ = false;
        }
        if (frames_.get_position().value_or(NamespacePosition{}).generation >= root_.generation)
          break;
        is_newest = false;
      }
    }
    co_return OkStatus();
  }

  Task<Status> replay_file(const JournalFile& file, uint64_t end_offset) {
    Buffer bytes;
    while (get_offset() < end_offset) {
      StatusOr<NamespaceFrame> frame = decode_frame(bytes);
      if (get_errno(frame.status()) == ENODATA) {
        const auto part = co_await read_system_file(context_.manager, file.file,
                                                    get_offset() - file.start_offset + bytes.size(),
                                                    omitted_servers_, may_lose_changes_);
        LDFS_CO_RETURN_IF_ERROR(part.status());
        if (part->bytes.empty()) co_return check_file_end(file.file, *part);
        const std::array parts{bytes, part->bytes};
        bytes = Buffer::allocate(get_total_size(parts));
        concatenate_buffers(parts, bytes.data());
        continue;
      }
      if (!frame.ok() || frames_.get_position() != frame->contents.predecessor) break;
      hit_probe<"namespace.frame_replayed">();
      bytes = bytes.slice(frame->bytes.size(), bytes.size() - frame->bytes.size());
      LDFS_CO_RETURN_IF_ERROR(
          context_.voter.check_cache_status(frames_.apply_frame(*std::move(frame))));
    }
    co_return OkStatus();
  }

  // Each acknowledged frame is in `replicas` failure domains and on a majority of the managers. So
  // with recent caches, a frame is missed only if all of its disks are old or absent.
  Status check_file_end(const SystemFile& file, const SystemFileBytes& part) {
    const ManagerContext& manager = context_.manager;
    uint32_t domain_count = manager.get_replicas();
    // A whole mirror has the frames in one more.
    if (needs_third_host(manager.get_state(), domain_count) && !lacks_mirror(file, manager))
      ++domain_count;
    if (part.awaits_mirror && !has_recent_cache_) {
      return make_silent_group_error(file.mirror.value().group);
    }
    if (part.is_end_certain || (has_recent_cache_ && part.silent_domain_count < domain_count))
      return OkStatus();
    return accept_loss(file, part.silent_domain_count, !part.ends_with_whole_mirror);
  }

  StatusOr<bool> check_result() {
    if (!root_.journal_files.empty() && get_offset() < root_.journal_files.back().start_offset) {
      LDFS_RETURN_IF_ERROR(accept_loss(root_.journal_files.front().file, 0));
    }
    return is_intact_;
  }

  Status accept_loss(const SystemFile& file, size_t silent_domain_count,
                     bool is_loss_likely = true) {
    if (silent_domain_count != 0) return make_silent_group_error(file.group);
    if (!may_lose_changes_) {
      return make_error(EIO,
                        "the managers' caches are old or empty, and group {} lacks a part of its "
                        "journal; start the servers on their original disks, or stop all managers "
                        "and run `ldfs manager recover`",
                        file.group);
    }
    hit_probe<"namespace.journal_incomplete">();
    has_lost_changes_ |= is_loss_likely;
    is_intact_ = false;
    return OkStatus();
  }

  uint64_t get_offset() const {
    return frames_.get_position().value_or(NamespacePosition{}).offset;
  }

  GenerationContext& context_;
  std::vector<ServerId> omitted_servers_;
  FrameCache& frames_ = context_.voter.get_frames();
  const NamespaceRoot root_ = context_.roots.get_root();
  const bool may_lose_changes_ =
      is_recovery_pending(root_, context_.manager.get_state().lineage.history);
  bool has_recent_cache_ = false;  // It is of the generation that wrote the last file.
  bool is_intact_ = true;
  bool has_lost_changes_ = false;  // Neither a file nor its whole mirror has some of the frames.
};

}  // namespace

Task<StatusOr<bool>> replay_journal(GenerationContext& context) {
  auto omitted_servers = co_await read_omitted_servers(context.manager.key_value_store);
  LDFS_CO_RETURN_IF_ERROR(omitted_servers.status());
  JournalReplay replay(context, *std::move(omitted_servers));
  const StatusOr<bool> is_intact = co_await replay.run();
  if (is_intact.ok() && replay.has_lost_changes())
    LDFS_CO_RETURN_IF_ERROR(co_await record_lost_changes(context.manager.key_value_store));
  co_return is_intact;
}

}  // namespace ldfs
