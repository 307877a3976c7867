#include "manager/placement_store.h"

#include <set>

#include "common/codec.h"
#include "common/log.h"
#include "common/probe.h"

namespace ldfs {
namespace {

constexpr const char* kHeadKey = "placement/head";
constexpr const char* kTargetsKey = "placement/targets";
constexpr const char* kWeightsKey = "placement/weights";
constexpr const char* kHistoryKey = "placement/history";
constexpr const char* kFeatureLevelKey = "placement/feature_level";
constexpr const char* kServerDirectory = "placement/servers";
constexpr const char* kLocationDirectory = "placement/locations";
constexpr const char* kGroupDirectory = "placement/groups";

Transaction::Read make_directory_read(const std::string& directory) {
  return {directory + "/", directory + "0"};
}

std::string make_key(const char* directory, uint32_t id) {
  return fmt::format("{}/{:08x}", directory, id);
}

template <typename Stored>
StatusOr<Stored> decode_value(const KeyValue& pair) {
  StatusOr<Stored> value = decode<Stored>(pair.value);
  if (value.ok()) return value;
  return make_error(EPROTO, "etcd key {:?} is not in placement format version {}: {}", pair.key,
                    kPlacementFormatVersion, get_message(value.status()));
}

template <typename Stored, typename T>
Status decode_values(const std::vector<KeyValue>& pairs, std::vector<T>& values) {
  for (const KeyValue& pair : pairs) {
    const StatusOr<Stored> value = decode_value<Stored>(pair);
    LDFS_RETURN_IF_ERROR(value.status());
    values.push_back(convert_from_stored(*value));
  }
  return OkStatus();
}

// A value must be decoded whole, so it has the form of only one version.
StatusOr<StoredPlacementGroup> decode_group(const KeyValue& pair) {
  StatusOr<StoredPlacementGroup> stored = decode_value<StoredPlacementGroup>(pair);
  if (stored.ok()) return stored;
  if (const auto version_2 = decode<StoredVersion2Group>(pair.value); version_2.ok()) {
    return StoredPlacementGroup{version_2->group, version_2->failover_epoch};
  }
  if (const auto version_1 = decode<StoredGroup>(pair.value); version_1.ok()) {
    return StoredPlacementGroup{*version_1, version_1->epoch};
  }
  return stored;
}

Status decode_groups(const std::vector<KeyValue>& pairs, std::vector<GroupEntry>& groups) {
  for (const KeyValue& pair : pairs) {
    const StatusOr<StoredPlacementGroup> stored = decode_group(pair);
    if (!stored.ok()) return stored.status();
    GroupEntry& group = groups.emplace_back(convert_from_stored(stored->group));
    group.failover_epoch = stored->failover_epoch;
    group.awaits_copy = stored->awaits_copy;
    group.unsealed_primaries = convert_members<Member>(stored->unsealed_primaries);
  }
  return OkStatus();
}

Status decode_locations(const std::vector<KeyValue>& pairs, std::vector<ServerRecord>& servers) {
  for (const KeyValue& pair : pairs) {
    const auto stored = decode_value<StoredDataLocation>(pair);
    LDFS_RETURN_IF_ERROR(stored.status());
    if (stored->server >= servers.size()) {
      return make_error(EPROTO, "etcd key {:?} names the unknown server {}", pair.key,
                        stored->server);
    }
    servers[stored->server].location = {stored->path, stored->depth};
  }
  return OkStatus();
}

Status decode_weights(const KeyValue& pair, std::vector<TargetServer>& servers) {
  const auto weights = decode_value<StoredTargetWeights>(pair);
  LDFS_RETURN_IF_ERROR(weights.status());
  for (size_t index = 0; index < std::min(weights->size(), servers.size()); ++index) {
    servers[index].weight = (*weights)[index];
  }
  return OkStatus();
}

StatusOr<StoredPlacementHead> decode_head(const std::vector<KeyValue>& pairs,
                                          ClusterId cluster_id) {
  if (pairs.empty()) return StoredPlacementHead{.cluster_id = cluster_id};
  const auto decoded = decode_value<StoredPlacementHead>(pairs.front());
  LDFS_RETURN_IF_ERROR(decoded.status());
  const StoredPlacementHead& head = *decoded;
  if (head.format_version < kOldestPlacementFormatVersion ||
      head.format_version > kPlacementFormatVersion) {
    return make_error(EPROTO,
                      "etcd has placement format version {}; this program reads versions {} to {}",
                      head.format_version, kOldestPlacementFormatVersion, kPlacementFormatVersion);
  }
  if (head.cluster_id != cluster_id) {
    return make_error(EPROTO, "etcd has the state of cluster {:016x}, not of cluster {:016x}",
                      head.cluster_id, cluster_id);
  }
  return head;
}

void apply_to_map(PlacementState& state, MapDelta delta) {
  for (GroupEntry& group : delta.groups) {
    group.run_id = state.lineage.history.find_run({.map_revision = group.revision});
  }
  // An entry of revision 0 only extends the map.
  if (!state.targets.groups.empty()) {
    delta.groups.push_back({.id = state.targets.group_counts.back() - 1});
  }
  state.map.apply_delta(delta);
}

StateChange assign_revision(StateChange change, Revision revision, ServerId& next_server) {
  if (change.group) change.group->revision = revision;
  if (change.targets) change.targets->revision = revision;
  if (change.code_table) change.code_table->revision = revision;
  if (change.lineage) change.lineage->revision = revision;
  if (change.released) change.released->revision = revision;
  if (change.server && std::exchange(change.server->entry.revision, revision) == 0) {
    change.server->entry.id = next_server++;
  }
  return change;
}

std::vector<Transaction::Put> make_puts(const StateChange& change) {
  std::vector<Transaction::Put> puts;
  if (change.server) {
    puts.push_back({make_key(kServerDirectory, change.server->entry.id),
                    encode(convert_to_stored(*change.server))});
    const auto& [entry, mode, location] = *change.server;
    puts.push_back({make_key(kLocationDirectory, entry.id),
                    encode(StoredDataLocation{entry.id, location.path, location.depth})});
  }
  if (change.group) {
    puts.push_back({make_key(kGroupDirectory, change.group->id),
                    encode(StoredPlacementGroup{
                        convert_to_stored(*change.group), change.group->failover_epoch,
                        change.group->awaits_copy,
                        convert_members<StoredMember>(change.group->unsealed_primaries)})});
  }
  if (change.targets) {
    puts.push_back({kTargetsKey, encode(convert_to_stored(*change.targets))});
    puts.push_back({kWeightsKey, encode(list_weights(*change.targets))});
  }
  if (const auto& table = change.code_table) {
    puts.push_back({make_key(kCodeTableDirectory, table->id),
                    encode(StoredCodeTable{table->id, table->revision, table->servers,
                                           table->abandoned_shadows})});
  }
  if (change.lineage) puts.push_back({kHistoryKey, encode(*change.lineage)});
  if (change.released && !change.released->versions.empty())
    puts.push_back({kReleasedVersionsKey, encode(*change.released)});
  if (change.feature_level > kBaseFeatureLevel) {
    puts.push_back(
        {kFeatureLevelKey, encode(StoredFeatureLevel{change.feature_level.value_or(0)})});
  }
  return puts;
}

// The entries that one transaction changes, each at most once.
struct ChangedEntries {
  std::set<std::string> server_names;
  std::set<GroupId> groups;
  bool has_targets = false;
  bool has_code_table = false;
  bool has_lineage = false;
  bool has_released_versions = false;
  bool has_feature_level = false;

  bool try_insert(const StateChange& change) {
    if (change.servers_unchanged_since && !server_names.empty()) return false;
    return (!change.server || server_names.insert(change.server->entry.name).second) &&
           (!change.group || groups.insert(change.group->id).second) &&
           (!change.targets || !std::exchange(has_targets, true)) &&
           (!change.code_table || !std::exchange(has_code_table, true)) &&
           (!change.released || !std::exchange(has_released_versions, true)) &&
           (!change.feature_level || !std::exchange(has_feature_level, true)) &&
           (!change.lineage || !std::exchange(has_lineage, true));
  }
};

}  // namespace

const ServerRecord* PlacementState::find_server(const std::string& name) const {
  const auto found = std::ranges::find_if(
      servers, [&](const ServerRecord& server) { return server.entry.name == name; });
  return found == servers.end() ? nullptr : &*found;
}

uint32_t PlacementState::get_started_group_count() const {
  const std::vector<GroupEntry>& groups = map.get_groups();
  const auto started_count = std::ranges::find(groups, 0U, &GroupEntry::epoch) - groups.begin();
  const auto end = std::ranges::upper_bound(targets.group_counts, started_count);
  return end == targets.group_counts.begin() ? 0 : *(end - 1);
}

Status make_rollback_error() {
  return make_error(EIO,
                    "the managers' data is older than the servers': a manager's data directory "
                    "was emptied or restored from an old copy; stop all managers and run "
                    "`ldfs manager recover`");
}

std::vector<Transaction::Put> encode_placement(const PlacementState& state, ClusterId cluster_id) {
  std::vector<Transaction::Put> puts = make_puts({.targets = state.targets,
                                                  .lineage = state.lineage,
                                                  .feature_level = state.map.get_feature_level(),
                                                  .released = state.released});
  puts.push_back({kHeadKey, encode(StoredPlacementHead{.cluster_id = cluster_id,
                                                       .map_revision = state.map.get_revision()})});
  for (const ServerRecord& server : state.servers) {
    std::ranges::move(make_puts({.server = server}), std::back_inserter(puts));
  }
  for (const GroupEntry& group : state.map.get_groups()) {
    std::ranges::move(make_puts({.group = group}), std::back_inserter(puts));
  }
  for (const CodeTable& table : state.map.get_code_tables()) {
    if (table.revision != 0)
      std::ranges::move(make_puts({.code_table = table}), std::back_inserter(puts));
  }
  return puts;
}

PlacementStore::PlacementStore(Clock& clock, KeyValueStore& store, ClusterId cluster_id,
                               Callback on_change, const Release& release)
    : clock_(clock),
      store_(store),
      cluster_id_(cluster_id),
      on_change_(std::move(on_change)),
      release_(release),
      has_requests_(clock) {
  tasks_.spawn(process_requests());
}

Task<Status> PlacementStore::refresh() {
  has_requests_.notify_all();
  co_return co_await pending_refreshes_.emplace_back(clock_);
}

Task<Status> PlacementStore::commit(StateChange change) {
  const Future<Status> result(clock_);
  pending_changes_.push_back({std::move(change), result});
  has_requests_.notify_all();
  co_return co_await result;
}

Task<Status> PlacementStore::verify_revision(Revision seen_revision) {
  LDFS_CO_RETURN_IF_ERROR(co_await refresh());
  if (seen_revision > state_.map.get_revision()) {
    record_rollback(fmt::format("a server has seen map revision {}, but etcd has revision {}",
                                seen_revision, state_.map.get_revision()));
  }
  if (!state_.is_rolled_back) co_return OkStatus();
  if (!is_rollback_stored_) (co_await commit({})).IgnoreError();  // The next call tries again.
  co_return make_rollback_error();
}

void PlacementStore::record_rollback(const std::string& evidence) {
  if (std::exchange(state_.is_rolled_back, true)) return;
  hit_probe<"manager.rollback_detected">();
  log_error("{}: {}", evidence, get_message(make_rollback_error()));
  on_change_();
}

Task<> PlacementStore::process_requests() {
  while (true) {
    if (pending_changes_.empty() && pending_refreshes_.empty()) co_await has_requests_.wait();
    if (!pending_changes_.empty()) co_await commit_batch();
    if (pending_refreshes_.empty()) continue;
    const std::vector<Future<Status>> results = std::exchange(pending_refreshes_, {});
    const Status status = co_await load_if_changed();
    for (const Future<Status>& result : results) result.set_value(status);
  }
}

Task<Status> PlacementStore::load_if_changed() {
  const StatusOr<TransactionResult> head = co_await store_.execute({.reads = {{kHeadKey}}});
  if (!head.ok()) co_return head.status();
  store_revision_ = head->revision;
  if (head_revision_ == (head->reads[0].empty() ? 0 : head->reads[0][0].revision)) {
    co_return OkStatus();
  }
  const StatusOr<TransactionResult> snapshot =
      co_await store_.execute({.reads = {{kHeadKey},
                                         {kTargetsKey},
                                         make_directory_read(kServerDirectory),
                                         make_directory_read(kGroupDirectory),
                                         {kWeightsKey},
                                         {kHistoryKey},
                                         {kFeatureLevelKey},
                                         make_directory_read(kCodeTableDirectory),
                                         {kReleasedVersionsKey},
                                         make_directory_read(kLocationDirectory)}});
  co_return snapshot.ok() ? adopt_snapshot(*snapshot) : snapshot.status();
}

Status PlacementStore::adopt_snapshot(const TransactionResult& snapshot) {
  // First, because a higher level may have changed the format of any other value.
  StatusOr<StoredFeatureLevel> level = StoredFeatureLevel{};
  if (!snapshot.reads[6].empty()) level = decode_value<StoredFeatureLevel>(snapshot.reads[6][0]);
  LDFS_RETURN_IF_ERROR(level.status());
  LDFS_RETURN_IF_ERROR(check_feature_level(release_, level->feature_level));
  const StatusOr<StoredPlacementHead> head = decode_head(snapshot.reads[0], cluster_id_);
  if (!head.ok()) return head.status();
  std::vector<TargetTable> tables;
  std::vector<ServerRecord> servers;
  MapDelta delta{.revision = head->map_revision, .feature_level = level->feature_level};
  LDFS_RETURN_IF_ERROR(decode_values<StoredTargetTable>(snapshot.reads[1], tables));
  if (!tables.empty() && !snapshot.reads[4].empty()) {
    LDFS_RETURN_IF_ERROR(
        decode_weights(snapshot.reads[4].front(), tables.front().parameters.servers));
  }
  LDFS_RETURN_IF_ERROR(decode_values<StoredServer>(snapshot.reads[2], servers));
  LDFS_RETURN_IF_ERROR(decode_locations(snapshot.reads[9], servers));
  LDFS_RETURN_IF_ERROR(decode_groups(snapshot.reads[3], delta.groups));
  LDFS_RETURN_IF_ERROR(decode_values<StoredCodeTable>(snapshot.reads[7], delta.code_tables));
  StatusOr<StoredHistory> lineage = StoredHistory{};
  if (!snapshot.reads[5].empty()) lineage = decode_value<StoredHistory>(snapshot.reads[5].front());
  LDFS_RETURN_IF_ERROR(lineage.status());
  StatusOr<ReleasedVersions> released = ReleasedVersions{};
  if (!snapshot.reads[8].empty()) released = decode_value<ReleasedVersions>(snapshot.reads[8][0]);
  LDFS_RETURN_IF_ERROR(released.status());

  head_revision_ = snapshot.reads[0].empty() ? 0 : snapshot.reads[0][0].revision;
  is_rollback_stored_ = head->is_rolled_back;
  const bool is_older =
      head->map_revision < state_.map.get_revision() || servers.size() < state_.servers.size();
  state_.is_rolled_back |= head->is_rolled_back || is_older;
  if (!is_older) {
    for (const ServerRecord& server : servers) delta.servers.push_back(server.entry);
    state_.servers = std::move(servers);
    state_.lineage = *std::move(lineage);
    state_.released = *std::move(released);
    if (!tables.empty()) state_.targets = std::move(tables.front());
    apply_to_map(state_, std::move(delta));
  }
  on_change_();
  return OkStatus();
}

Task<> PlacementStore::commit_batch() {
  const StoredPlacementHead head{.cluster_id = cluster_id_,
                                 .map_revision = state_.map.get_revision() + 1,
                                 .is_rolled_back = state_.is_rolled_back};
  Transaction transaction{.comparisons = {{kHeadKey, head_revision_}},
                          .puts = {{kHeadKey, encode(head)}}};
  const std::vector<PendingChange> batch = take_batch(transaction);
  if (batch.empty()) co_return;

  const StatusOr<TransactionResult> result = co_await store_.execute(std::move(transaction));
  Status status = result.status();
  if (result.ok() && result->succeeded) {
    head_revision_ = result->revision;
    is_rollback_stored_ = head.is_rolled_back;
    apply_batch(batch);
  } else {
    hit_probe<"manager.map_transaction_failed">();
    status.Update(co_await load_if_changed());
    if (status.ok()) {  // Another manager came first; its changes need not conflict with these.
      pending_changes_.insert(pending_changes_.begin(), batch.begin(), batch.end());
      co_return;
    }
  }
  for (const PendingChange& pending : batch) pending.result.set_value(status);
}

std::vector<PlacementStore::PendingChange> PlacementStore::take_batch(Transaction& transaction) {
  const Revision revision = state_.map.get_revision() + 1;
  auto next_server = static_cast<ServerId>(state_.servers.size());
  std::vector<PendingChange> batch;
  ChangedEntries changed_entries;
  size_t byte_count = 0;
  // Half of each limit leaves room for the change that passes it.
  while (!pending_changes_.empty() && transaction.puts.size() < kMaxTransactionOperations / 2 &&
         byte_count < kMaxTransactionBytes / 2) {
    PendingChange pending = std::move(pending_changes_.front());
    pending_changes_.pop_front();
    if (!is_current(pending.change) || !changed_entries.try_insert(pending.change)) {
      pending.result.set_value(
          make_error(ESTALE, "the change conflicts with map revision {}", revision));
      continue;
    }
    pending.written = assign_revision(pending.change, revision, next_server);
    for (Transaction::Put& put : make_puts(pending.written)) {
      byte_count += put.key.size() + put.value.size();
      transaction.puts.push_back(std::move(put));
    }
    batch.push_back(std::move(pending));
  }
  return batch;
}

bool PlacementStore::is_current(const StateChange& change) const {
  if (state_.is_rolled_back) return make_puts(change).empty();
  const auto has_changed = [&](const ServerRecord& server) {
    return server.entry.revision > change.servers_unchanged_since;
  };
  if (change.servers_unchanged_since && std::ranges::any_of(state_.servers, has_changed))
    return false;
  if (change.server) {
    const ServerRecord* stored = state_.find_server(change.server->entry.name);
    if (change.server->entry.revision != (stored == nullptr ? 0 : stored->entry.revision)) {
      return false;
    }
  }
  if (change.group &&
      change.group->revision != state_.map.get_groups()[change.group->id].revision) {
    return false;
  }
  if (const auto& last = change.last_version;
      change.group && last &&
      last->index < state_.released.get_min_end_index(change.group->id, last->epoch)) {
    return false;
  }
  if (change.released && change.released->revision != state_.released.revision) return false;
  if (const auto& table = change.code_table) {
    const std::vector<CodeTable>& tables = state_.map.get_code_tables();
    if (table->revision != (table->id < tables.size() ? tables[table->id].revision : 0))
      return false;
  }
  if (change.feature_level && change.feature_level <= state_.map.get_feature_level()) return false;
  if (change.lineage && change.lineage->revision != state_.lineage.revision) return false;
  return !change.targets || change.targets->revision == state_.targets.revision;
}

void PlacementStore::apply_batch(const std::vector<PendingChange>& batch) {
  MapDelta delta{.revision = state_.map.get_revision() + 1};
  for (const PendingChange& pending : batch) {
    const StateChange& change = pending.written;
    if (change.group) delta.groups.push_back(*change.group);
    if (change.code_table) delta.code_tables.push_back(*change.code_table);
    if (change.targets) state_.targets = *change.targets;
    if (change.lineage) state_.lineage = *change.lineage;
    if (change.released) state_.released = *change.released;
    if (change.feature_level) delta.feature_level = *change.feature_level;
    if (!change.server) continue;
    const ServerEntry& entry = delta.servers.emplace_back(change.server->entry);
    if (entry.id == state_.servers.size()) state_.servers.emplace_back();
    state_.servers[entry.id] = *change.server;
  }
  apply_to_map(state_, std::move(delta));
  on_change_();
}

}  // namespace ldfs
