#include "manager/encoding/shadow_collector.h"

#include "common/probe.h"

namespace ldfs {
namespace {

constexpr uint32_t kPageSize = 256;
constexpr Duration kScanInterval = 1s;
constexpr Duration kIntervalPerFile = 1ms;
// The groups of a written file are asked again after an interval that doubles up to this.
constexpr Duration kMaxCheckInterval = 60s;
constexpr Duration kQueryTimeout = 2s;
constexpr size_t kMaxConcurrentFiles = 4;

}  // namespace

ShadowCollector::ShadowCollector(EncodingContext& context, CellController& cells)
    : context_(context), cells_(cells) {
  task_.spawn(run());
}

Task<> ShadowCollector::lock_file(InodeId inode) {
  while (!locked_files_.insert(inode).second) co_await file_unlocked_.wait();
  recently_locked_files_.insert(inode);
}

void ShadowCollector::unlock_file(InodeId inode) {
  locked_files_.erase(inode);
  file_unlocked_.notify_all();
}

void ShadowCollector::add_complete_shadow(const Shadow& shadow) {
  std::vector<Shadow>& shadows = files_[shadow.layout.inode].complete_shadows;
  if (std::ranges::count(shadows, shadow) == 0) shadows.push_back(shadow);
  if (has_scanned_) publish_shadows();
}

void ShadowCollector::publish_shadows() {
  std::vector<Shadow> shadows;
  for (const auto& [inode, file] : files_)
    shadows.insert(shadows.end(), file.complete_shadows.begin(), file.complete_shadows.end());
  cells_.set_shadows(std::move(shadows));
}

// A code table precedes the first shadow.
Task<> ShadowCollector::run() {
  while (context_.get_manager().get_state().map.get_code_tables().empty())
    co_await sleep_for(clock_, kScanInterval);
  while (true) {
    if (const auto files = co_await scan_files(); files.ok()) {
      has_scanned_ = true;
      publish_shadows();
      (co_await run_for_each(clock_, files->size(), kMaxConcurrentFiles, [&](size_t index) {
        return collect_file((*files)[index]);
      })).IgnoreError();
    }
    co_await sleep_for(clock_, kScanInterval + (std::ssize(files_) * kIntervalPerFile));
  }
}

Task<StatusOr<std::vector<EncodedFile>>> ShadowCollector::scan_files() {
  recently_locked_files_ = locked_files_;
  std::vector<EncodedFile> due_files;
  ShadowsByFile complete_shadows;
  for (InodeId last_inode = 0;;) {
    auto page = co_await context_.execute(
        [&](NamespaceView& view) { return list_encoded_files(view, last_inode, kPageSize); });
    LDFS_CO_RETURN_IF_ERROR(page.status());
    for (EncodedFile& file : *page) {
      last_inode = file.layout.inode;
      for (const auto& [reference, file_size, is_complete] : file.encoding.shadows) {
        if (is_complete)
          complete_shadows[last_inode].push_back(make_shadow(file.layout, reference, file_size));
      }
      if (is_check_due(file)) due_files.push_back(std::move(file));
    }
    if (page->size() < kPageSize) break;
  }
  replace_shadows(complete_shadows);
  co_return due_files;
}

bool ShadowCollector::is_check_due(const EncodedFile& file) const {
  if (file.encoding.is_clean || file.encoding.shadows.empty()) return false;
  const auto known = files_.find(file.layout.inode);
  return known == files_.end() || file.encoding.revision != known->second.checked_revision ||
         clock_.now() >= known->second.next_check_time;
}

void ShadowCollector::replace_shadows(const ShadowsByFile& scanned_shadows) {
  for (auto& [inode, known] : files_) {
    if (!recently_locked_files_.contains(inode)) known.complete_shadows.clear();
  }
  for (const auto& [inode, shadows] : scanned_shadows) {
    std::vector<Shadow>& known_shadows = files_[inode].complete_shadows;
    for (const Shadow& shadow : shadows) {
      if (std::ranges::count(known_shadows, shadow) == 0) known_shadows.push_back(shadow);
    }
  }
  std::erase_if(files_, [](const auto& entry) { return entry.second.complete_shadows.empty(); });
}

// An error only delays the deletion, and must not cancel the work on other files.
Task<Status> ShadowCollector::collect_file(const EncodedFile& file) {
  const InodeId inode = file.layout.inode;
  if (recently_locked_files_.contains(inode)) co_return OkStatus();
  co_await lock_file(inode);
  (co_await delete_unused_shadows(file)).IgnoreError();
  unlock_file(inode);
  co_return OkStatus();
}

// No job of this leader runs for the file, and that of a former leader cannot complete a shadow
// that is deleted. It can still release a complete one, until the groups have a later record.
Task<Status> ShadowCollector::delete_unused_shadows(EncodedFile file) {
  const FileLayout& layout = file.layout;
  KnownFile& known = files_[layout.inode];
  const bool has_changed =
      std::exchange(known.checked_revision, file.encoding.revision) != file.encoding.revision;
  known.check_interval =
      has_changed ? kScanInterval : std::min(2 * known.check_interval, kMaxCheckInterval);
  known.next_check_time = clock_.now() + known.check_interval;

  std::vector<FileShadow> shadows = file.encoding.shadows;
  std::erase_if(shadows, std::not_fn(&FileShadow::is_complete));
  // Cancelling takes a record in each group, so it waits until it is likely to be the last step.
  Status status = co_await remove_used_shadows(layout, shadows, /*cancels_releases=*/false);
  if (status.ok())
    status = co_await remove_used_shadows(layout, shadows, /*cancels_releases=*/true);
  if (!status.ok()) shadows.clear();
  if (!shadows.empty()) hit_probe<"manager.unused_shadow_found">();
  std::ranges::copy_if(file.encoding.shadows, std::back_inserter(shadows),
                       std::not_fn(&FileShadow::is_complete));
  if (shadows.empty()) co_return status;
  co_return co_await context_.execute(
      [&](NamespaceView& view) { return delete_shadows(view, layout.inode, shadows); });
}

Task<Status> ShadowCollector::remove_used_shadows(FileLayout layout,
                                                  std::vector<FileShadow>& shadows,
                                                  bool cancels_releases) {
  const auto query = [&](size_t group) {
    return query_group({static_cast<GroupId>(group), layout}, shadows, cancels_releases);
  };
  // Most written files still need their shadow in nearly all groups.
  if (!cancels_releases) LDFS_CO_RETURN_IF_ERROR(co_await query(locate_home_group(layout)));
  co_return co_await context_.run_for_groups(layout, query);
}

Task<Status> ShadowCollector::query_group(GroupTarget target, std::vector<FileShadow>& shadows,
                                          bool cancels_releases) {
  if (shadows.empty()) co_return OkStatus();
  const auto reply = co_await context_.call_primary(
      GetShadowUseRequest{target, cancels_releases ? shadows.back().reference.generation : 0},
      kQueryTimeout);
  LDFS_CO_RETURN_IF_ERROR(reply.status());
  std::erase_if(shadows, [&](const FileShadow& shadow) {
    return reply->is_used && shadow.reference.generation == reply->generation;
  });
  co_return OkStatus();
}

}  // namespace ldfs
