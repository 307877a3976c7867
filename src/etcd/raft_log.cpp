// A log file is a series of frames: a 64-bit little-endian header with the record's size in its low
// 56 bits, a walpb.Record, and padding to 8 bytes. Each record has the CRC32C of all data up to it.
#include "etcd/raft_log.h"

#include <unistd.h>

#include <deque>
#include <fstream>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <set>

#include "common/checksum.h"
#include "common/codec.h"
#include "common/local_file.h"
#include "etcd/record_format.h"

namespace ldfs::etcd {
namespace {

namespace fs = std::filesystem;

enum RecordType : uint8_t { kMetadata = 1, kEntry, kHardState, kChecksumSeed, kSnapshot };

constexpr int kSizeBitCount = 56;
constexpr uint64_t kPaddingFlag = 0x80;
constexpr uint64_t kMaxRecordSize = 64 * kMiB;
constexpr uint64_t kConfigurationEntryType = 1;
constexpr uint64_t kAddNodeChangeType = 0;
// More than the elections that the other members can have held without this one.
constexpr uint64_t kTermIncrement = 1'000'000;

// A Protocol Buffers message with field numbers from 1 to 4.
struct Message {
  std::array<uint64_t, 5> integers{};
  std::string_view bytes;  // None of these messages has more than one such field.
};

std::optional<Message> parse_message(std::string_view encoded) {
  Message message;
  try {
    for (protozero::pbf_reader reader(encoded.data(), encoded.size()); reader.next();) {
      if (reader.tag() >= message.integers.size()) return std::nullopt;
      if (reader.has_wire_type(protozero::pbf_wire_type::varint)) {
        message.integers[reader.tag()] = reader.get_uint64();
      } else if (reader.has_wire_type(protozero::pbf_wire_type::length_delimited)) {
        const protozero::data_view view = reader.get_view();
        message.bytes = {view.data(), view.size()};
      } else {
        return std::nullopt;
      }
    }
  } catch (const protozero::exception&) {
    return std::nullopt;
  }
  return message;
}

// Numbers the fields from 1.
std::string encode_message(std::initializer_list<uint64_t> integers,
                           const std::string& bytes = {}) {
  std::string encoded;
  protozero::pbf_writer writer(encoded);
  protozero::pbf_tag_type field_number = 1;
  for (const uint64_t integer : integers) writer.add_uint64(field_number++, integer);
  if (!bytes.empty()) writer.add_bytes(field_number, bytes);
  return encoded;
}

uint64_t get_padding_size(uint64_t record_size) { return -record_size % 8; }

// A commit of an EtcdStore. It or an earlier entry raises the head to `revision`.
struct LoggedWrite {
  LogPosition position;
  Revision revision = 0;
};

// The state after the records that have been read.
struct LogState {
  uint64_t member_id = 0;
  LogPosition last_entry;
  LogPosition last_snapshot;
  LogPosition committed_snapshot;
  LoggedWrite committed_write;
  std::deque<LoggedWrite> uncommitted_writes;
  uint64_t term = 0;
  uint64_t commit_index = 0;
  uint32_t checksum = 0;
  fs::path last_file;
  uint64_t last_file_size = 0;  // Of its valid records.

  bool apply_record(const Message& record) {
    const uint64_t type = record.integers[1];
    const uint32_t next_checksum = compute_crc32c(record.bytes, checksum);
    const bool is_first_seed = type == kChecksumSeed && checksum == 0;
    const std::optional<Message> data = parse_message(record.bytes);
    if (!data || (!is_first_seed && record.integers[2] != next_checksum)) return false;
    const auto& fields = data->integers;
    // The checksum does not cover the type, and one bit separates an entry from a hard state.
    if (type < kMetadata || type > kSnapshot || (type == kHardState && fields[1] < term) ||
        (type == kEntry && fields[1] > kConfigurationEntryType)) {
      return false;
    }
    checksum = record.integers[2];
    if (type == kMetadata) member_id = fields[1];
    if (type == kEntry) apply_entry({.term = fields[2], .index = fields[3]}, data->bytes);
    if (type == kSnapshot) last_snapshot = {.term = fields[2], .index = fields[1]};
    if (type == kHardState) {
      term = fields[1];
      apply_commit_index(fields[3]);
    }
    return true;
  }

  // An entry replaces all entries from its index on.
  void apply_entry(LogPosition position, std::string_view data) {
    last_entry = position;
    while (!uncommitted_writes.empty() &&
           uncommitted_writes.back().position.index >= position.index) {
      uncommitted_writes.pop_back();
    }
    const std::optional<Revision> base_revision = parse_token_key(find_compared_key(data));
    if (base_revision && *base_revision >= get_last_write().revision) {
      uncommitted_writes.push_back({position, *base_revision + 1});
    }
  }

  void apply_commit_index(uint64_t index) {
    commit_index = index;
    if (index >= last_snapshot.index) committed_snapshot = last_snapshot;
    // A snapshot from the leader replaces the log once the commit index has reached it.
    if (last_entry < committed_snapshot) {
      last_entry = committed_snapshot;
      uncommitted_writes.clear();
    }
    while (!uncommitted_writes.empty() && uncommitted_writes.front().position.index <= index) {
      committed_write = uncommitted_writes.front();
      uncommitted_writes.pop_front();
    }
  }

  const LoggedWrite& get_last_write() const {
    return uncommitted_writes.empty() ? committed_write : uncommitted_writes.back();
  }

  std::string encode_frame(RecordType type, const std::string& data) {
    checksum = compute_crc32c(data, checksum);
    const std::string record = encode_message({type, checksum}, data);
    const uint64_t padding_size = get_padding_size(record.size());
    const uint64_t high_bits = padding_size == 0 ? 0 : kPaddingFlag | padding_size;
    return encode<uint64_t>(high_bits << kSizeBitCount | record.size()) + record +
           std::string(padding_size, '\0');
  }
};

Status read_log_file(const fs::path& path, LogState& state) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return make_system_error(fmt::format("open {:?}", path.string()));
  uint64_t valid_size = 0;
  std::string frame;
  for (uint64_t header = 0; file.read(reinterpret_cast<char*>(&header), sizeof(header));) {
    const uint64_t size = header & ((uint64_t{1} << kSizeBitCount) - 1);
    if (size == 0 || size > kMaxRecordSize) break;
    frame.resize(size + get_padding_size(size));
    if (!file.read(frame.data(), std::ssize(frame))) break;
    const std::optional<Message> record = parse_message({frame.data(), size});
    if (!record || !state.apply_record(*record)) break;
    valid_size += sizeof(header) + frame.size();
  }
  if (valid_size != 0) {
    state.last_file = path;
    state.last_file_size = valid_size;
  }
  if (file.bad()) return make_system_error(fmt::format("read {:?}", path.string()));
  return sync_path(path);
}

StatusOr<LogState> read_log(const fs::path& member_directory) {
  std::set<fs::path> paths;
  std::error_code error;
  const fs::path directory = member_directory / "member" / "wal";
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    if (entry.path().extension() == ".wal") paths.insert(entry.path());
  }
  if (error) return make_error(error.value(), "list {:?}: {}", directory.string(), error.message());
  LogState state;
  for (const fs::path& path : paths) LDFS_RETURN_IF_ERROR(read_log_file(path, state));
  return state;
}

}  // namespace

StatusOr<LogSummary> read_log_summary(const fs::path& member_directory) {
  const StatusOr<LogState> state = read_log(member_directory);
  if (!state.ok()) return state.status();
  const LoggedWrite& last_write = state->get_last_write();
  return LogSummary{state->last_entry, state->committed_snapshot, state->committed_write.position,
                    std::max(last_write.position, state->committed_snapshot), last_write.revision};
}

Status prepare_forced_start(const fs::path& member_directory, uint64_t min_term) {
  StatusOr<LogState> state = read_log(member_directory);
  if (!state.ok()) return state.status();
  const uint64_t term = std::max(state->term, min_term) + kTermIncrement;
  const uint64_t index = state->last_entry.index + 1;
  // etcd ignores the promotion of a member that is already a voter.
  const std::string promotion =
      encode_message({0, kAddNodeChangeType, state->member_id},
                     fmt::format(R"({{"id":{},"isPromote":true}})", state->member_id));
  // The term comes first, so that no prefix of these frames has an entry of a later term.
  std::string frames =
      state->encode_frame(kHardState, encode_message({term, /*vote=*/0, state->commit_index}));
  frames += state->encode_frame(kEntry,
                                encode_message({kConfigurationEntryType, term, index}, promotion));
  frames += state->encode_frame(kHardState, encode_message({term, /*vote=*/0, index}));

  const std::string context = fmt::format("append to {:?}", state->last_file.string());
  if (truncate(state->last_file.c_str(), static_cast<off_t>(state->last_file_size)) != 0 ||
      !(std::ofstream(state->last_file, std::ios::binary | std::ios::app)
        << frames << std::flush)) {
    return make_system_error(context);
  }
  return sync_path(state->last_file);
}

}  // namespace ldfs::etcd
