#include "server/transactions/prepared_file_resolver.h"

#include "common/probe.h"

namespace ldfs {
namespace {

constexpr Duration kPassInterval = 10s;
constexpr uint64_t kMaxScanCost = kMiB;
constexpr Duration kScanDelay = 20ms;
constexpr Duration kOutcomeTimeout = 1s;
// The files of an unavailable home group must not delay the other groups for long.
constexpr size_t kMaxFailuresPerPass = 8;

}  // namespace

Task<> PreparedFileResolver::run_passes() {
  while (true) {
    co_await sleep_for(context_.runtime.clock, kPassInterval);
    for (const GroupId group : absl::btree_set<GroupId>(groups_.get_held_groups())) {
      const std::optional<Version> next_version = find_next_version(group);
      if (!next_version) continue;
      Interval<Version>& versions = unresolved_versions_[group];
      if (!versions.empty()) versions.begin = co_await resolve_files(group, versions);
      versions.end = *next_version;
    }
  }
}

std::optional<Version> PreparedFileResolver::find_next_version(GroupId group) {
  const WriteOrderer* const orderer = writes_.find_active_orderer(group);
  if (orderer == nullptr || !groups_.is_complete(group)) return std::nullopt;
  const Epoch epoch = orderer->get_fence().epoch;
  return Version{epoch, context_.store.get_commit_index(group, epoch) + 1};
}

Task<Version> PreparedFileResolver::resolve_files(GroupId group, Interval<Version> versions) {
  Store& store = context_.store;
  const uint64_t loss_count = store.get_loss_count(group);
  Version min_unresolved = versions.end;
  size_t failure_count = 0;
  for (std::optional cursor = ScanCursor{kFirstRegisterInode}; cursor;) {
    auto page = co_await store.scan(group, VersionSet{{versions}}, *cursor, kMaxScanCost);
    if (!page.ok() || store.get_loss_count(group) != loss_count) co_return versions.begin;
    std::erase_if(page->extents, [&](const Extent& extent) {
      const InodeId inode = get_file_inode(extent.inode);
      return extent.inode != make_register_inode(inode, FileRegister::kTransaction) ||
             !find_is_prepared(store, group, inode).value_or(true);
    });
    for (const Extent& extent : page->extents) {
      const uint32_t group_count =
          decode_group_count(decode_register_value({0, extent.version, extent.range.begin}));
      if (group_count == 0) continue;
      hit_probe<"server.prepared_file_found">();
      const Status status = co_await participant_.resolve_file(
          group, get_file_inode(extent.inode), group_count, context_.now() + kOutcomeTimeout);
      if (GroupCaller::is_final(status)) continue;
      if (++failure_count == kMaxFailuresPerPass) co_return versions.begin;
      min_unresolved = std::min(min_unresolved, extent.version);
    }
    cursor = page->next_cursor;
    if (cursor) co_await sleep_for(context_.runtime.clock, kScanDelay);
  }
  co_return min_unresolved;
}

}  // namespace ldfs
