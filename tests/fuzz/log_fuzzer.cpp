// Recovers a log tail that is built from the input. Entries get valid markers and checksums, so
// that their fields reach the replay logic; raw bytes between and over them exercise the parser.
#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz/store_fuzzing.h"
#include "storage/packed_rows.h"

namespace ldfs::storage {
namespace {

// Mostly small values, so that entries collide with each other and with the snapshot.
uint64_t consume_number(FuzzedDataProvider& input) {
  const auto value = input.ConsumeIntegral<uint8_t>();
  return value < 250 ? value : input.ConsumeIntegral<uint64_t>();
}

RecordHeader consume_header(FuzzedDataProvider& input) {
  RecordHeader header{.sequence = consume_number(input),
                      .group = static_cast<GroupId>(consume_number(input)),
                      .commit_index = consume_number(input),
                      .write_id = {{1, consume_number(input)}, consume_number(input)},
                      .low_water_mark = consume_number(input),
                      .inode = consume_number(input),
                      .range = {consume_number(input), consume_number(input)},
                      .version = {static_cast<Epoch>(consume_number(input)), consume_number(input)},
                      .kind = static_cast<RecordKind>(input.ConsumeIntegralInRange<uint8_t>(0, 3))};
  header.range.end =
      header.kind == RecordKind::kTombstone ? kMaxFileSize : header.range.begin + header.range.end;
  return header;
}

void append_entry(const StoreSnapshot& snapshot, const RecordHeader& record, uint64_t body_offset,
                  std::string_view bytes, std::string& log) {
  const SegmentPosition start = snapshot.replay_position;
  const Chunk chunk{start.segment,
                    static_cast<uint32_t>(start.offset + log.size() + kLogHeaderSize),
                    static_cast<uint32_t>(bytes.size()), compute_crc32c(bytes)};
  std::string header(kLogHeaderSize, '\0');
  encode_log_header({record, {static_cast<uint32_t>(body_offset), chunk}},
                    snapshot.identity.log_secret, header.data());
  log += header;
  log += bytes;
}

// Returns packed ranges that are mostly valid, and makes `header` agree with them.
std::string consume_ranges(FuzzedDataProvider& input, RecordHeader& header) {
  RowPacker<2> packer;
  uint64_t payload_size = 0;
  for (int count = input.ConsumeIntegralInRange(0, 6); count > 0; --count) {
    const Row<2> row{consume_number(input), consume_number(input) / 8};
    packer.add_row(row);
    payload_size += row[1];
  }
  header.range = {payload_size, payload_size + packer.get_bytes().size()};
  return packer.get_bytes();
}

void append_record(FuzzedDataProvider& input, const StoreSnapshot& snapshot, std::string& log) {
  RecordHeader header = consume_header(input);
  const std::string ranges = header.kind == RecordKind::kList ? consume_ranges(input, header) : "";
  const bool is_whole = input.ConsumeBool();
  const std::string payload((is_whole ? header.get_payload_size() : consume_number(input)) % 256,
                            'x');
  header.payload_checksum = compute_crc32c(std::string(header.get_payload_size() % 256, 'x'));
  append_entry(snapshot, header, is_whole ? 0 : consume_number(input), payload, log);
  if (!ranges.empty()) append_entry(snapshot, header, header.range.begin, ranges, log);
}

void fuzz_log(FuzzedDataProvider& input) {
  FuzzedStore fuzzed;
  std::string log;
  while (input.remaining_bytes() > 0 && log.size() < 16 * kKiB) {
    append_record(input, fuzzed.snapshot, log);
    if (input.ConsumeIntegral<uint8_t>() < 224) continue;
    const std::string bytes = input.ConsumeRandomLengthString(64);
    log.replace(input.ConsumeIntegralInRange<size_t>(0, log.size()), bytes.size(), bytes);
  }
  fuzzed.write_segment(fuzzed.snapshot.replay_position, log);
  fuzzed.recover_and_use();
  LDFS_CHECK(fuzzed.store != nullptr, "no log contents may prevent recovery");
}

}  // namespace
}  // namespace ldfs::storage

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's entry point.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  ldfs::storage::fuzz_log(input);
  return 0;
}
