#include "recorder/history_loader.h"

#include <fstream>

#include "recorder/clock_bounds.h"

namespace ldfs::check {
namespace {

struct DecodedLog {
  LogHeader header;
  std::vector<LogEntry> entries;
  std::vector<ClockSample> samples;
  uint64_t size = 0;
  // Whether the log is known to have all entries that its process wrote.
  bool is_complete = false;
  Duration exit_time = kNever;  // An upper bound on the reference clock.
};

using DecodedLogs = std::map<LogId, DecodedLog>;

Status add_log_context(const Status& status, LogId id) {
  return add_context(status, get_log_path("", id));
}

Status decode_into(const Buffer& bytes, DecodedLog& log) {
  StatusOr<std::vector<LogEntry>> entries = decode_log(bytes);
  LDFS_RETURN_IF_ERROR(entries.status());
  log.entries = *std::move(entries);
  log.size = bytes.size();
  for (const LogEntry& entry : log.entries) {
    if (const auto* header = std::get_if<LogHeader>(&entry)) log.header = *header;
    if (const auto* sample = std::get_if<ClockSample>(&entry)) log.samples.push_back(*sample);
  }
  if (log.header.format_version != kLogFormatVersion &&
      log.header.format_version != kPreviousLogFormatVersion) {
    return make_error(EINVAL, "format version {}, expected {}", log.header.format_version,
                      kLogFormatVersion);
  }
  return validate_clock_rate(log.samples);
}

// `sample` is the first that the supervisor took after `exit`.
Status apply_exit(const ProcessExit& exit, const ClockSample& sample, DecodedLogs& logs) {
  const auto found = logs.find(exit.log_id);
  const uint64_t size = found == logs.end() ? 0 : found->second.size;
  if (size < exit.log_size) {
    return make_error(ENOENT, "found {} of its {} bytes", size, *exit.log_size);
  }
  if (found == logs.end()) return OkStatus();
  DecodedLog& log = found->second;
  log.exit_time = std::min(log.exit_time, sample.reference_time);
  if (exit.log_size) {
    log.is_complete = true;
    log.samples.push_back(sample);  // A supervisor shares the clock of its own clients.
  }
  return OkStatus();
}

Status apply_exits(const DecodedLog& supervisor_log, DecodedLogs& logs) {
  std::vector<ProcessExit> exits;
  for (const LogEntry& entry : supervisor_log.entries) {
    if (const auto* exit = std::get_if<ProcessExit>(&entry)) exits.push_back(*exit);
    const auto* sample = std::get_if<ClockSample>(&entry);
    if (!sample) continue;
    for (const ProcessExit& exit : std::exchange(exits, {})) {
      LDFS_RETURN_IF_ERROR(add_log_context(apply_exit(exit, *sample, logs), exit.log_id));
    }
  }
  return OkStatus();
}

// Appends the calls of one log to a history.
class LogConverter {
 public:
  LogConverter(const DecodedLog& log, History& history) : log_(log), history_(history) {}

  Status convert_entries() {
    for (const LogEntry& entry : log_.entries) {
      if (const auto* sample = std::get_if<ClockSample>(&entry)) {
        last_local_time_ = sample->received_time;
      } else if (const auto* open = std::get_if<OpenResult>(&entry)) {
        LDFS_RETURN_IF_ERROR(add_open(*open));
      } else if (const auto* plan = std::get_if<Plan>(&entry)) {
        inode_ = plan->inode;
        planned_calls_ = plan->calls;
        is_list_ = plan->is_list;
      } else if (const auto* result = std::get_if<CallResult>(&entry)) {
        LDFS_RETURN_IF_ERROR(add_result(*result));
      } else if (const auto* start = std::get_if<LibraryStart>(&entry)) {
        library_start_time_ = start->time;
      } else if (const auto* removal = std::get_if<PlannedRemoval>(&entry)) {
        history_.removed_paths.insert(removal->path);
      } else if (const auto* listing = std::get_if<ListingResult>(&entry)) {
        history_.listings.push_back({listing->directory,
                                     {listing->names.begin(), listing->names.end()},
                                     get_lower_bound(log_.samples, listing->start)});
      }
    }
    return add_calls_without_result();
  }

 private:
  struct Description {
    uint64_t number = 0;
    Duration open_start{};
  };

  Operation take_planned_call() {
    const PlannedCall& call = planned_calls_.front();
    planned_calls_ = planned_calls_.subspan(1);
    return {.kind = call.kind,
            .inode = inode_,
            .range = {call.offset, call.offset + call.length},
            .size = call.offset,
            .tag = log_.header.id + call_count_++,
            .timeout = log_.header.call_timeout,
            .description = descriptions_[inode_].number,
            .open_start = descriptions_[inode_].open_start};
  }

  Status add_operation(Operation operation, Duration local_start, Duration local_end) {
    operation.client = log_.header.rank;
    operation.start = get_lower_bound(log_.samples, local_start);
    operation.end = std::min(get_upper_bound(log_.samples, local_end), log_.exit_time);
    if (operation.end < operation.start || !history_.stripe_sizes.contains(operation.inode)) {
      return make_error(EBADMSG, "impossible call: {}", describe_operation(operation));
    }
    history_.operations.push_back(std::move(operation));
    return OkStatus();
  }

  Status add_open(const OpenResult& open) {
    history_.stripe_sizes[open.inode] = open.stripe_size;
    descriptions_[open.inode] = {history_.operations.size() + 1,
                                 get_lower_bound(log_.samples, open.start)};
    history_.inodes_by_path[open.path].insert(open.inode);
    const Duration end = std::min(get_upper_bound(log_.samples, open.end), log_.exit_time);
    Duration& first_end = history_.first_open_ends.try_emplace(open.path, end).first->second;
    first_end = std::min(first_end, end);
    return add_operation({.kind = OperationKind::kOpen, .inode = open.inode, .error = 0},
                         open.start, open.end);
  }

  Status add_result(const CallResult& result) {
    if (planned_calls_.empty()) return make_error(EBADMSG, "a result has no planned call");
    Operation operation = take_planned_call();
    operation.size = result.size.value_or(operation.size);
    operation.content = result.content;
    operation.error = result.error;
    operation.elapsed = result.running_ms * 1ms;
    if (library_start_time_ >= result.start)
      operation.max_start = get_upper_bound(log_.samples, library_start_time_);
    if (!is_list_) last_local_time_ = result.end;
    return add_operation(std::move(operation), result.start, result.end);
  }

  Status add_calls_without_result() {
    while (!planned_calls_.empty()) {
      LDFS_RETURN_IF_ERROR(add_operation(take_planned_call(), last_local_time_, kNever));
      // Outside a list, a call starts only after the previous result is logged.
      if (log_.is_complete && !is_list_) break;
    }
    return OkStatus();
  }

  const DecodedLog& log_;
  History& history_;
  std::map<InodeId, Description> descriptions_;  // Of the last open of each file.
  InodeId inode_ = 0;
  std::span<const PlannedCall> planned_calls_;
  bool is_list_ = false;
  uint64_t call_count_ = 0;
  Duration last_local_time_{};
  Duration library_start_time_ = Duration::min();
};

StatusOr<Buffer> read_log(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary | std::ios::ate);
  Buffer bytes = Buffer::allocate(std::max<std::streamoff>(file.tellg(), 0));
  if (!file.seekg(0).read(bytes.data(), bytes.size())) {
    return make_system_error(fmt::format("read {:?}", path.string()));
  }
  return bytes;
}

}  // namespace

StatusOr<std::map<LogId, Buffer>> read_logs(const std::vector<std::string>& directories) {
  std::map<LogId, Buffer> logs;
  for (const std::string& directory : directories) {
    const StatusOr<std::vector<LogId>> ids = list_logs(directory);
    LDFS_RETURN_IF_ERROR(ids.status());
    if (ids->empty()) return make_error(ENOENT, "{:?} has no .history files", directory);
    for (const LogId id : *ids) {
      const StatusOr<Buffer> bytes = read_log(get_log_path(directory, id));
      LDFS_RETURN_IF_ERROR(bytes.status());
      if (bytes->size() > logs[id].size()) logs[id] = *bytes;
    }
  }
  return logs;
}

StatusOr<History> merge_logs(const std::map<LogId, Buffer>& logs) {
  DecodedLogs decoded_logs;
  std::set<uint64_t> reference_ids;
  for (const auto& [id, bytes] : logs) {
    LDFS_RETURN_IF_ERROR(add_log_context(decode_into(bytes, decoded_logs[id]), id));
    for (const ClockSample& sample : decoded_logs[id].samples) {
      reference_ids.insert(sample.reference_id);
    }
  }
  if (reference_ids.size() > 1) {
    return make_error(EINVAL,
                      "the logs use {} different reference clocks; give every `ldfs check record` "
                      "the same --collector, and do not reboot the collector's host",
                      reference_ids.size());
  }
  for (const auto& [id, log] : decoded_logs) LDFS_RETURN_IF_ERROR(apply_exits(log, decoded_logs));

  History history;
  const bool has_all_removals = std::ranges::all_of(decoded_logs, [](const auto& entry) {
    return entry.second.header.format_version == kLogFormatVersion;
  });
  for (auto& [id, log] : decoded_logs) {
    LDFS_RETURN_IF_ERROR(add_log_context(LogConverter(log, history).convert_entries(), id));
    log = {};  // Lowers the peak memory use.
  }
  if (!has_all_removals) history.listings.clear();
  return history;
}

}  // namespace ldfs::check
