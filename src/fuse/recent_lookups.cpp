#include "fuse/recent_lookups.h"

#include "fuse/caller.h"

namespace ldfs {
namespace {

constexpr size_t kMaxEntryCount = 16;
constexpr Duration kMaxGuessAge = 1s;
constexpr Duration kSuspensionDuration = 10s;

}  // namespace

void RecentLookups::add_entry(Location location, LookupReply entry) {
  std::erase_if(entries_, [&](const Entry& old_entry) { return old_entry.location == location; });
  if (!entry.attributes.is_regular_file()) return;
  if (entries_.size() == kMaxEntryCount) entries_.pop_back();
  entries_.push_front({std::move(location), std::move(entry), clock_.now()});
}

EntryVersion RecentLookups::find_version(const Location& location) const {
  const Entry* entry = find_entry(location);
  return entry ? entry->reply.get_version() : EntryVersion{};
}

Task<std::optional<Attributes>> RecentLookups::guess_attributes(Location location,
                                                                pid_t thread_id) {
  guesses_.erase(thread_id);
  const Entry* found = find_entry(location);
  const TimePoint now = clock_.now();
  if (found == nullptr || now > found->time + kMaxGuessAge || now < suspended_until_)
    co_return std::nullopt;
  const Entry entry = *found;
  if (!co_await is_opening_with_create(clock_, thread_id, location.path)) co_return std::nullopt;
  guesses_.insert_or_assign(thread_id, entry);
  co_return entry.reply.attributes;
}

std::optional<Location> RecentLookups::take_guess(pid_t thread_id, InodeId inode) {
  const auto guess = guesses_.extract(thread_id);
  if (!guess || guess.mapped().reply.attributes.layout.inode != inode) return std::nullopt;
  return guess.mapped().location;
}

void RecentLookups::report_wrong_guess() { suspended_until_ = clock_.now() + kSuspensionDuration; }

const RecentLookups::Entry* RecentLookups::find_entry(const Location& location) const {
  const auto found = std::ranges::find(entries_, location, &Entry::location);
  return found == entries_.end() ? nullptr : &*found;
}

}  // namespace ldfs
