#include "control/eviction_table.h"

#include <algorithm>
#include <set>
#include <string_view>
#include <utility>

#include "common/log.h"
#include "common/status.h"

namespace ldfs {
namespace {

// A return that fails would stall a running job again, so its backoff is this many times as long.
constexpr int kBusyBackoffFactor = 8;
// If a link between the others stalls for this long, they need a spare.
constexpr Duration kMaxStallTime = 2s;
constexpr const char* kInheritedReason = "the previous leader had evicted it";

bool has_stalled_healthy_link(const ClusterView& view) {
  return std::ranges::any_of(view, [&](const ServerView& server) {
    return server.is_healthy() &&
           std::ranges::any_of(server.heartbeat.peers, [&](const PeerReport& peer) {
             return peer.stall_time >= kMaxStallTime && peer.server < view.size() &&
                    view[peer.server].is_healthy();
           });
  });
}

// The probe does not test the disk. Only a server that has kept a group reports this.
bool has_hung_disk(const ServerView& server, ServerId id) {
  return std::ranges::any_of(server.heartbeat.peers, [&](const PeerReport& peer) {
    return peer.server == id && peer.stall_time >= kMaxStallTime;
  });
}

}  // namespace

void EvictionTable::adopt_evictions(ClusterView& view, std::span<const GroupEntry> groups,
                                    TimePoint now) {
  entries_.resize(view.size());
  std::vector<bool> is_member(view.size());
  for (const GroupEntry& group : groups) {
    for (const Member& member : group.members) is_member[member.server] = true;
  }
  for (ServerId id = 0; id < view.size(); ++id) {
    ServerView& server = view[id];
    Entry& entry = entries_[id] = {.boot_id = server.heartbeat.sender.boot_id};
    if (is_member[id] || server.member_boot_id != entry.boot_id ||
        server.mode != ServerMode::kActive || server.heartbeat.is_full) {
      continue;
    }
    if (server.is_healthy()) {
      try_evict(view, id, EvictionCause::kSlowness, kInheritedReason, now);
    } else {  // It needs the probe when it answers again.
      entry.exclusion = {.end_time = now};
      entry.is_evicted = server.is_stalled = true;
      server.eviction_reason = kInheritedReason;
    }
  }
}

void EvictionTable::readmit_servers(ClusterView& view, bool is_busy, TimePoint now) {
  entries_.resize(view.size());
  // A restore or the next file usually follows.
  if (is_busy) busy_end_time_ = now + options_.short_deferral;
  const bool is_spare_needed =
      std::ranges::any_of(entries_, &Entry::is_evicted) && has_stalled_healthy_link(view);
  for (ServerId id = 0; id < view.size(); ++id) {
    ServerView& server = view[id];
    Entry& entry = entries_[id];
    if (entry.boot_id != server.heartbeat.sender.boot_id) {
      entry = {.boot_id = server.heartbeat.sender.boot_id};
    }
    const bool is_responsive = server.is_answering() && server.silent_round_count == 0;
    if (entry.is_evicted && is_responsive &&
        (server.probe_state == ProbeState::kPassed || !can_replace(view, id, entry.cause))) {
      entry.is_evicted = false;
    }
    if (!entry.is_evicted) server.eviction_reason.clear();
    server.may_return_soon = entry.is_evicted && server.is_answering() && !server.is_isolated &&
                             now < get_backoff_end(entry, now) + options_.short_deferral;
    server.probe_state = entry.is_evicted && is_responsive && !has_hung_disk(server, id) &&
                                 (is_spare_needed || now >= get_backoff_end(entry, now))
                             ? ProbeState::kDue
                             : ProbeState::kNone;
    if (std::exchange(server.is_stalled, entry.is_evicted || server.is_isolated) &&
        server.is_healthy()) {
      log_info("server {:?} is no longer suspected", server.name);
    }
  }
}

bool EvictionTable::try_evict(ClusterView& view, ServerId id, EvictionCause cause,
                              std::string reason, TimePoint now) {
  LDFS_CHECK(view[id].is_healthy());
  if (!can_evict(view, id, cause)) return false;
  Entry& entry = entries_[id];
  // Most first silences are short pauses, after which the probe suffices.
  if (cause == EvictionCause::kSilence && !entry.exclusion.is_recent(options_, now)) {
    entry.exclusion = {.end_time = now};
  } else {
    entry.exclusion.start(options_, now);
  }
  entry.is_evicted = view[id].is_stalled = view[id].may_return_soon = true;
  entry.cause = cause;
  log_warning("avoiding server {:?}: {}", view[id].name, reason);
  view[id].eviction_reason = std::move(reason);
  return true;
}

bool EvictionTable::has_spare_server(const ClusterView& view) const {
  const auto is_evicted = [](const ServerView& server) {
    return server.is_answering() && server.is_stalled;
  };
  return std::ranges::count_if(view, &ServerView::is_healthy) > replicas_ &&
         std::cmp_less(std::ranges::count_if(view, is_evicted), 2 * get_minority_size(view));
}

bool EvictionTable::can_replace(const ClusterView& view, ServerId id, EvictionCause cause) const {
  std::set<std::string_view> domains;
  for (ServerId other = 0; other < view.size(); ++other) {
    if (other == id || !view[other].is_healthy() || view[other].mode != ServerMode::kActive) {
      continue;
    }
    // A slow write is better than ENOSPC.
    if (cause == EvictionCause::kSlowness && view[other].heartbeat.is_full) return false;
    if (domains.size() < replicas_) domains.insert(view[other].failure_domain);
  }
  return domains.size() >= replicas_;
}

TimePoint EvictionTable::get_backoff_end(const Entry& entry, TimePoint now) const {
  const int factor = now < busy_end_time_ ? kBusyBackoffFactor : 1;
  return entry.exclusion.get_start_time() + (factor * entry.exclusion.duration);
}

}  // namespace ldfs
