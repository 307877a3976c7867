#include "fuse/path_walks.h"

#include <sys/stat.h>

#include <algorithm>

namespace ldfs {
namespace {

constexpr Duration kMaxWalkAge = std::chrono::minutes(10);  // It far exceeds a call's timeouts.
constexpr Duration kRemovalInterval = 1s;
constexpr size_t kMaxWalkCount = 65536;  // Bounds the walks of thread 0.
constexpr size_t kMaxComponentCount = 1024;
constexpr size_t kMaxSegmentLength = 2048;

// A segment ends at a directory to which the walk returns, since a longer one would not verify it.
std::vector<PathSegment> join_components(const std::vector<PathSegment>& components) {
  absl::flat_hash_map<InodeId, size_t> lookup_counts;  // By directory.
  for (const PathSegment& component : components) ++lookup_counts[component.location.base];
  std::vector<PathSegment> segments;
  for (const auto& [location, inode] : components) {
    if (!segments.empty() && segments.back().inode == location.base &&
        lookup_counts[location.base] == 1 &&
        segments.back().location.path.size() < kMaxSegmentLength) {
      segments.back().location.path += "/" + location.path;
      segments.back().inode = inode;
    } else {
      segments.push_back({location, inode});
    }
  }
  return segments;
}

}  // namespace

bool PathWalks::Walk::is_continued_by(const Location& location) const {
  if (components.empty() || is_finished) return false;
  // The kernel repeats the lookup of a cached name that has changed, and can create a missing one.
  return !is_at_last_component || location == components.back().location;
}

void PathWalks::record_entry(Caller caller, const Location& location, InodeId inode,
                             uint32_t mode) {
  remove_expired_walks();
  if (caller.thread_id == 0 && walks_.size() >= kMaxWalkCount)
    absl::erase_if(walks_, [](const auto& entry) { return std::get<0>(entry.first) == 0; });
  Walk& walk = walks_[make_key(caller, inode)];
  if (caller.thread_id == 0 || !walk.is_continued_by(location)) walk.components.clear();
  std::erase_if(walk.components,
                [&](const PathSegment& component) { return component.location == location; });
  if (walk.components.size() == kMaxComponentCount) walk.components.erase(walk.components.begin());
  walk.components.push_back({location, inode});
  walk.is_at_last_component = !S_ISDIR(mode) && !S_ISLNK(mode);
  walk.is_finished = false;
  walk.update_time = clock_.now();
}

void PathWalks::record_failed_lookup(pid_t thread_id, const Location& location) {
  if (thread_id != 0) record_entry({thread_id}, location, /*inode=*/0, /*mode=*/0);
}

void PathWalks::finish_walk(pid_t thread_id) {
  if (const auto found = walks_.find(make_key({thread_id}, /*inode=*/0)); found != walks_.end())
    found->second.is_finished = true;
}

std::vector<PathSegment> PathWalks::take_path(Caller caller, InodeId inode) {
  const auto node = walks_.extract(make_key(caller, inode));
  if (!node || node.mapped().components.back().inode != inode) return {};
  std::vector<PathSegment> segments = join_components(node.mapped().components);
  if (segments.size() > kMaxSegmentCount)
    segments.erase(segments.begin(), segments.end() - kMaxSegmentCount);
  return segments;
}

void PathWalks::remove_expired_walks() {
  const TimePoint now = clock_.now();
  if (now < next_removal_time_) return;
  next_removal_time_ = now + kRemovalInterval;
  absl::erase_if(walks_,
                 [&](const auto& entry) { return entry.second.update_time < now - kMaxWalkAge; });
}

}  // namespace ldfs
