#include "server/replication/backfiller.h"

#include <absl/algorithm/container.h>

#include "common/log.h"
#include "common/probe.h"
#include "protocol/peer_messages.h"
#include "replication/epoch_history.h"
#include "server/replication/pacer.h"

namespace ldfs {
namespace {

constexpr uint64_t kMaxConcurrentPages = 4;
// Heartbeats and client requests queue behind the pages in flight, so a page must take much less
// time than the silence for which a server is evicted.
constexpr Duration kTargetPageTime = 40ms;
// The store does not announce a loss of coverage.
constexpr Duration kPollInterval = 250ms;
constexpr Duration kRetryDelay = 250ms;
// Each attempt fetches a page, so retries on a full disk back off.
constexpr Duration kMaxNoSpaceRetryDelay = 8s;
constexpr Duration kReachabilityTimeout = 1s;
constexpr Duration kPageTimeout = 10s;

// `offered_versions` is a subset of `missing_versions`.
bool shares_first_version(const VersionSet& missing_versions, const VersionSet& offered_versions) {
  return !missing_versions.empty() && !offered_versions.empty() &&
         offered_versions.intervals.front().begin == missing_versions.intervals.front().begin;
}

// `source` has given its ages, and still lacks those of one of `pending_sources`. Former members
// can name each other, so no source is asked twice, and the other candidates remain.
void advance_age_sources(GroupState& state, const Member& source,
                         std::vector<Member> pending_sources) {
  state.copied_age_sources.push_back(source);
  if (!pending_sources.empty()) {
    for (const Member& candidate : state.age_sources) {
      if (!absl::c_linear_search(pending_sources, candidate)) pending_sources.push_back(candidate);
    }
  }
  std::erase_if(pending_sources, [&](const Member& candidate) {
    return absl::c_linear_search(state.copied_age_sources, candidate);
  });
  state.age_sources = std::move(pending_sources);
}

}  // namespace

Backfiller::Backfiller(ServerContext& context, GroupTable& groups, PeerChannels& channels)
    : context_(context),
      groups_(groups),
      channels_(channels),
      page_slots_(context.runtime.clock, kMaxConcurrentPages),
      page_bytes_(context.options.min_backfill_page_bytes),
      starting_(context.runtime.clock, [this] { start_backfills(); }),
      timer_(context.runtime.clock) {}

void Backfiller::start_backfills() {
  for (const GroupId group : groups_.get_held_groups()) {
    if (groups_.needs_backfill(group) && running_groups_.insert(group).second) {
      tasks_.spawn(backfill_group(group));
    }
    if (groups_.is_primary(group)) start_age_copy(group);
  }
  for (const GroupId group : groups_.get_held_groups()) start_age_copy(group);
  timer_.start(kPollInterval, [this] { start_backfills(); });
}

// A primary's conflicts wait for the ages, so its copies go first, and may share a source.
void Backfiller::start_age_copy(GroupId group) {
  const std::optional<Member> source = groups_.find_age_source(group);
  if (!source || copying_age_sources_.size() >= kMaxConcurrentPages) return;
  const bool is_source_busy = std::ranges::any_of(
      copying_age_sources_, [&](const auto& entry) { return entry.second == source->server; });
  if ((groups_.is_primary(group) || !is_source_busy) &&
      copying_age_sources_.try_emplace(group, source->server).second) {
    tasks_.spawn(copy_ages(group, *source));
  }
}

// The bounds that come with an epoch change are too loose to order calls that started seconds ago.
Task<> Backfiller::copy_ages(GroupId group, Member source) {
  GroupState& state = groups_.get_state(group);
  const std::vector<Member> sources = state.age_sources;
  const TimePoint send_time = context_.now();
  auto reply = co_await channels_.call(source.server, FetchAgesRequest{group}, kPageTimeout);
  if (!reply.ok()) {
    groups_.record_silent_age_source(source);
    co_await sleep_for(context_.runtime.clock, kRetryDelay);
  } else if (reply->boot_id != source.boot_id) {
    std::erase(state.age_sources, source);
    std::erase(state.silent_age_sources, source);
  } else {
    state.ages.add_entries(*reply, context_.now(), context_.now() - send_time);
    groups_.store_copied_ages(group);
    state.silent_age_sources.clear();
    std::erase(reply->pending_sources, context_.self);
    // If this process has joined again meanwhile, the reply lacks the records of its absence.
    if (state.age_sources == sources)
      advance_age_sources(state, source, std::move(reply->pending_sources));
  }
  copying_age_sources_.erase(group);
  starting_.schedule();
}

Task<> Backfiller::backfill_group(GroupId group) {
  GroupState& state = groups_.get_state(group);
  state.is_backfill_out_of_space = false;
  std::set<int> logged_errnos;
  Scans scans;
  Duration retry_delay = kRetryDelay;
  while (groups_.needs_backfill(group)) {
    const GroupEntry entry = groups_.get_entry(group);
    const VersionSet missing = groups_.get_missing_versions(group);
    Status status;
    std::vector<ServerId> failed_sources;
    for (const ServerId source : list_sources(entry)) {
      if (source != context_.self.server && groups_.needs_backfill(group)) {
        const Status copy_status = co_await copy_from(group, source, scans);
        if (!copy_status.ok()) failed_sources.push_back(source);
        status.Update(copy_status);
      }
    }
    const bool is_blocked =
        groups_.needs_backfill(group) && groups_.get_missing_versions(group) == missing;
    if (is_blocked && logged_errnos.insert(get_errno(status)).second) {
      hit_probe<"server.backfill_blocked">();
      log_warning("backfill of group {} is blocked: {}", group,
                  status.ok() ? "no server has the missing versions" : get_message(status));
    }
    state.is_backfill_blocked = is_blocked;
    state.is_backfill_out_of_space = is_blocked && get_errno(status) == ENOSPC;
    const StoreSpace space = context_.store.get_space();
    state.backfill_retry_bytes =
        space.available_bytes + space.reclaimable_bytes + (space.capacity_bytes / 64);
    state.failed_sources = std::move(failed_sources);
    state.is_unrecoverable = is_blocked && status.ok() && groups_.get_entry(group) == entry;
    groups_.notify_change(group);
    const bool backs_off = get_errno(status) == ENOSPC && !groups_.is_primary(group);
    retry_delay = backs_off ? std::min(2 * retry_delay, kMaxNoSpaceRetryDelay) : kRetryDelay;
    if (is_blocked) co_await sleep_for(context_.runtime.clock, retry_delay);
  }
  state.is_backfill_blocked = false;
  state.is_unrecoverable = false;
  running_groups_.erase(group);
}

// The substitutes of a server that has returned have what it lacks. They are holders now, whereas
// the primary may be the very server from which the copy is to release the group.
std::vector<ServerId> Backfiller::list_sources(const GroupEntry& entry) const {
  std::vector<ServerId> sources = list_copy_servers(entry);
  if (is_catching_up(entry.id) && !groups_.is_primary(entry.id)) {
    std::erase_if(sources, [&](ServerId id) { return absl::c_linear_search(entry.holders, id); });
    sources.insert(sources.begin(), entry.holders.begin(), entry.holders.end());
  }
  return sources;
}

bool Backfiller::is_catching_up(GroupId group) const {
  const VersionSet missing = groups_.get_missing_versions(group);
  const VersionSet stored =
      context_.store.get_coverage(group).subtract(get_empty_versions(groups_.get_entry(group)));
  return missing.empty() ||
         (!stored.empty() && stored.intervals.front().begin < missing.intervals.front().begin);
}

// A new copy that replaces a holder's leaves room for the next writes. Any other fills a replaced
// disk or moves a group, and other copies may wait for the space that its completion frees. A copy
// that only catches up needs little space, and the clients of a primary wait for it. A disk that
// stays emptier than its source takes no room that the cluster's writes had before.
uint64_t Backfiller::compute_retained_bytes(GroupId group, const ScanReply& page,
                                            const Scans& scans) const {
  const uint64_t capacity_bytes = context_.store.get_space().capacity_bytes;
  uint64_t live_bytes = groups_.count_live_bytes();
  for (const Extent& extent : page.extents) live_bytes += extent.get_data_size();
  const bool replaces_holder =
      std::ranges::any_of(groups_.get_entry(group).holders, [&](ServerId holder) {
        const auto scan = scans.find(holder);
        return scan == scans.end() || scan->second.may_have_oldest_version;
      });
  const bool is_emptier_than_source =
      capacity_bytes >= page.capacity_bytes && live_bytes <= page.live_bytes;
  if (!replaces_holder || is_catching_up(group) || groups_.is_primary(group) ||
      is_emptier_than_source)
    return context_.credit_pool.granted_bytes;
  return std::max(context_.credit_pool.granted_bytes, capacity_bytes / 16);
}

void Backfiller::adjust_page_size(uint64_t requested_bytes, Duration page_time) {
  const uint64_t bytes =
      page_time > kTargetPageTime ? requested_bytes / 2 : requested_bytes * 5 / 4;
  page_bytes_ = std::max(context_.options.min_backfill_page_bytes,
                         std::min(bytes, context_.options.copy_page_bytes));
}

// The leader defers a running backfill when a checkpoint or a restore starts.
Task<Semaphore::Permit> Backfiller::acquire_page_slot(GroupId group) {
  const auto must_wait = [&] {
    return groups_.is_member(group) && groups_.is_backfill_deferred(group);
  };
  while (true) {
    while (must_wait()) co_await groups_.get_state(group).changed.wait();
    Semaphore::Permit permit = co_await page_slots_.acquire(1);
    if (!must_wait()) co_return permit;
  }
}

Task<Status> Backfiller::install_page(GroupId group, ScanReply& page, const Scans& scans) {
  for (const Extent& extent : page.extents) {
    context_.metrics.backfilled_bytes += extent.get_data_size();
  }
  GroupState& state = groups_.get_state(group);
  state.is_backfill_blocked = false;
  state.is_unrecoverable = false;
  co_await context_.recovery.delete_inodes(page.deleted_inodes);
  co_await context_.recovery.record_files(std::move(page.files));
  const uint64_t retained_bytes = compute_retained_bytes(group, page, scans);
  const Status status =
      co_await context_.store.install(group, std::move(page.extents), retained_bytes);
  // The primaries' credit takes up to half of the free space, so a smaller page may still fit.
  if (get_errno(status) == ENOSPC) page_bytes_ = context_.options.min_backfill_page_bytes;
  co_return status;
}

Task<Status> Backfiller::copy_from(GroupId group, ServerId source, Scans& scans) {
  Scan& scan = scans[source];
  scan.may_have_oldest_version = true;
  // An empty request first, so that an unresponsive source does not occupy the page slots.
  LDFS_CO_RETURN_IF_ERROR(
      (co_await channels_.call(source, ConfirmEpochsRequest{}, kReachabilityTimeout)).status());
  Store& store = context_.store;
  const uint64_t loss_count = store.get_loss_count(group);
  const VersionSet missing = groups_.get_missing_versions(group);
  if (scan.loss_count != loss_count || scan.missing_versions != missing)
    scan = {loss_count, missing, {.versions = missing}};
  ScanRequest& request = scan.request;
  request.group = groups_.get_entry(group);
  while (true) {
    const Semaphore::Permit permit = co_await acquire_page_slot(group);
    Pacer pacer(context_);
    const TimePoint start_time = context_.now();
    request.page_bytes = groups_.is_primary(group) ? context_.options.copy_page_bytes : page_bytes_;
    StatusOr<ScanReply> page = co_await channels_.call(source, request, kPageTimeout);
    if (!page.ok()) co_return page.status();
    scan.may_have_oldest_version = shares_first_version(missing, page->versions);
    if (page->versions.empty()) {
      scan = {.may_have_oldest_version = false};
      co_return OkStatus();
    }
    if (page->next_cursor) adjust_page_size(request.page_bytes, context_.now() - start_time);
    if (!std::ranges::all_of(page->extents, &Extent::has_valid_payload)) {
      co_return make_error(EBADMSG, "an extent from server {} does not match its checksum", source);
    }
    if (!groups_.is_member(group)) co_return make_error(ECANCELED, "no longer a member");

    LDFS_CO_RETURN_IF_ERROR(co_await install_page(group, *page, scans));
    if (store.get_loss_count(group) != loss_count || !groups_.holds_copy(group)) {
      co_return make_error(ECANCELED, "the local copy lost extents during the backfill");
    }
    if (!page->next_cursor) {
      hit_probe<"server.backfill_finished">();
      store.merge_applied(group, std::move(page->applied_writes), page->expired_version);
      store.add_coverage(group, page->versions);
      ++groups_.get_state(group).backfill_count;
      scan = {.may_have_oldest_version = false};
      co_return OkStatus();
    }
    request.versions = std::move(page->versions);
    request.cursor = *page->next_cursor;
    // An incomplete primary blocks its clients, so it does not yield to them. The leader defers
    // catching up unless it is short or urgent, as when a substitute runs out of space.
    if (!groups_.is_primary(group) && !is_catching_up(group)) co_await pacer.finish_step();
  }
}

}  // namespace ldfs
