#include "recorder/workload.h"

#include <absl/random/distributions.h>

#include "check/log_content.h"

namespace ldfs::check {
namespace {

constexpr size_t kBatchSize = 32;
constexpr uint32_t kRanksPerSharedFile = 16;

}  // namespace

Workload::Workload(WorkloadOptions options, uint32_t rank, LogId log_id)
    : options_(std::move(options)), rank_(rank), log_id_(log_id), random_(log_id) {}

const std::map<std::string, Workload::Generator>& Workload::get_generators() {
  static const std::map<std::string, Generator> generators{
      {"append", &Workload::generate_appends},      {"checkpoint", &Workload::generate_checkpoint},
      {"growth", &Workload::generate_growth},       {"lists", &Workload::generate_lists},
      {"locks", &Workload::generate_locks},         {"neighbours", &Workload::generate_neighbours},
      {"publish", &Workload::generate_publication}, {"readers", &Workload::generate_readers},
      {"truncate", &Workload::generate_truncates},  {"zipf", &Workload::generate_zipf},
  };
  return generators;
}

std::vector<std::string> Workload::get_names() {
  std::vector<std::string> names{"mixed"};
  for (const auto& [name, generator] : get_generators()) names.push_back(name);
  return names;
}

std::vector<Batch> Workload::generate_batches() {
  const auto& generators = get_generators();
  const auto entry = options_.name == "mixed"
                         ? std::next(generators.begin(), draw_below(generators.size()))
                         : generators.find(options_.name);
  return std::invoke(entry->second, this);
}

std::vector<Batch> Workload::generate_neighbours() {
  constexpr uint32_t kRecordSize = 47;
  constexpr uint32_t kRecordsPerRank = 12;
  constexpr uint32_t kRowSize = kRecordSize * kRanksPerSharedFile;
  std::vector<PlannedCall> calls =
      draw_calls(kBatchSize, {2, 1, 0, 0}, kRowSize * kRecordsPerRank, kBlockSize);
  for (PlannedCall& call : calls) {
    call.length = kBlockSize;
    if (call.kind != OperationKind::kWrite) continue;
    call.offset = call.offset / kRowSize * kRowSize + rank_ / get_shared_file_count() * kRecordSize;
    call.length = kRecordSize;
  }
  return {{get_shared_file_name("neighbours"), kMinStripeSize, calls}};
}

std::vector<Batch> Workload::generate_zipf() {
  constexpr uint64_t kRegionSize = 20'000;
  constexpr uint64_t kLastRegion = 199;
  std::vector<PlannedCall> calls = draw_calls(kBatchSize, {20, 19, 0, 1}, kRegionSize, 100'000);
  for (PlannedCall& call : calls)
    call.offset += kRegionSize * absl::Zipf(random_, kLastRegion, 1.1);
  return {{get_shared_file_name("zipf"), 64 * kKiB, calls}};
}

std::vector<Batch> Workload::generate_readers() {
  std::vector<PlannedCall> calls = draw_calls(kBatchSize, {1, 5, 0, 0}, kMinStripeSize, kKiB);
  for (PlannedCall& call : calls) call.length += kKiB;
  return {{get_shared_file_name("readers"), kMinStripeSize, calls}};
}

std::vector<Batch> Workload::generate_truncates() {
  return {{get_shared_file_name("truncate"), kMinStripeSize,
           draw_calls(kBatchSize, {8, 8, 1, 2}, 32 * kKiB, 16 * kKiB)}};
}

std::vector<Batch> Workload::generate_growth() {
  constexpr std::array<uint64_t, 10> kStripeIndexes{0, 0, 0, 0, 1, 1, 2, 63, 64, 65};
  Batch batch{.file_name = get_shared_file_name("growth"),
              .calls = draw_calls(kBatchSize / 2, {4, 4, 3, 3}, kMinStripeSize, kMinStripeSize),
              .keeps_file_open = false};
  // Each rank starts in the first stripe, so that a new file is small for a while.
  for (size_t limit = 1; PlannedCall & call : batch.calls) {
    call.offset += kMinStripeSize * kStripeIndexes[draw_below(limit)];
    limit = std::min(limit + 1, kStripeIndexes.size());
  }
  add_shared_file_removal(batch,
                          {OperationKind::kRead, 0, (kStripeIndexes.back() + 2) * kMinStripeSize});
  return {batch};
}

std::vector<Batch> Workload::generate_publication() {
  constexpr uint32_t kFileSize = 256 * kKiB;
  const PlannedCall read{OperationKind::kRead, 0, kFileSize};
  const std::vector<PlannedCall> removal{read, {OperationKind::kUnlink}, read, read};
  Batch temporary{fmt::format("temporary-{:x}-{}", log_id_, publication_count_++), 16 * kKiB,
                  draw_calls(kBatchSize / 2, {3, 1, 0, 0}, kFileSize / 2, kFileSize / 2),
                  /*keeps_file_open=*/false};
  if (draw_below(2) == 0) {
    std::ranges::copy(removal, std::back_inserter(temporary.calls));
    return {temporary};
  }
  return {temporary,
          {fmt::format("published-{:x}", log_id_), temporary.stripe_size, removal,
           /*keeps_file_open=*/false, temporary.file_name}};
}

std::vector<Batch> Workload::generate_checkpoint() {
  if (options_.round_count != 0 && finished_round_count_ == options_.round_count) return {};
  const uint64_t rank_count = options_.rank_count;
  const uint64_t round = options_.first_round + finished_round_count_;
  // A shift by a third of the ranks moves each record to a writer on another host.
  const uint64_t first_record = (rank_ + round * (rank_count / 3 + 1)) % rank_count;
  const auto length = static_cast<uint32_t>(options_.record_size);
  const bool is_list = options_.list_length > 0;

  Batch writes{
      .file_name = kCheckpointFileName, .stripe_size = kDefaultStripeSize, .is_list = is_list};
  Batch reads = writes;
  while (writes.calls.size() < (is_list ? options_.list_length : kBatchSize)) {
    const uint64_t offset = (first_record + rank_count * round_record_count_++) * length;
    if (offset + length > options_.checkpoint_size) {
      ++finished_round_count_;
      round_record_count_ = 0;
      break;
    }
    // Without this read, the write would hide a stale retry that undid the previous round.
    if (round >= 2)
      (is_list ? reads : writes).calls.push_back({OperationKind::kRead, offset, length});
    writes.calls.push_back({OperationKind::kWrite, offset, length});
  }
  if (reads.calls.empty()) return {writes};
  return {reads, writes};
}

std::vector<Batch> Workload::generate_lists() {
  constexpr size_t kMaxListLength = 256;
  constexpr uint32_t kMaxLength = 48 * kKiB;
  static_assert(kMaxListLength * kMaxLength <= kMaxListSize);
  const auto count = absl::LogUniform<size_t>(random_, 2, kMaxListLength);
  const int write_weight = static_cast<int>(draw_below(3));
  return {{.file_name = get_shared_file_name("lists"),
           .stripe_size = 128 * kKiB,
           .calls = draw_calls(count, {write_weight, 2 - write_weight, 0, 0}, 3 * kMiB, kMaxLength),
           .is_list = true}};
}

std::vector<Batch> Workload::generate_appends() {
  const PlannedCall read{OperationKind::kReadLog, 0, 2 * kMaxLogSize};
  Batch batch{.file_name = get_shared_file_name("log"),
              .stripe_size = 16 * kKiB,
              .keeps_file_open = false,
              .is_log = true};
  while (batch.calls.size() < kBatchSize / 2) {
    const auto length = absl::LogUniform<uint32_t>(random_, kMinLogRecordSize, batch.stripe_size);
    batch.calls.push_back(draw_below(8) == 0 ? read
                                             : PlannedCall{OperationKind::kAppend, 0, length});
    if (draw_below(8) == 0) batch.calls.push_back({OperationKind::kGetSize});
  }
  add_shared_file_removal(batch, read);
  return {batch};
}

// Only the first rank of a file unlinks it, so the target of each unlink is known.
void Workload::add_shared_file_removal(Batch& batch, const PlannedCall& final_read) const {
  if (rank_ < get_shared_file_count()) batch.calls.push_back({OperationKind::kUnlink});
  batch.calls.push_back(final_read);
  batch.may_be_unlinked = true;
}

std::vector<Batch> Workload::generate_locks() {
  Batch batch{get_shared_file_name("locked")};
  while (batch.calls.size() < kBatchSize) {
    const uint64_t exclusive_flag = draw_below(4) == 0 ? 0 : 1;
    batch.calls.push_back({OperationKind::kLock, exclusive_flag});
    std::ranges::copy(draw_calls(4, {static_cast<int>(exclusive_flag), 1, 0, 0}, kKiB, 8 * kKiB),
                      std::back_inserter(batch.calls));
    batch.calls.push_back({OperationKind::kUnlock});
  }
  return {batch};
}

uint64_t Workload::draw_below(uint64_t limit) { return absl::Uniform<uint64_t>(random_, 0, limit); }

std::vector<PlannedCall> Workload::draw_calls(size_t count, CallWeights weights,
                                              uint64_t offset_limit, uint32_t max_length) {
  std::discrete_distribution<int> draw_kind(weights.begin(), weights.end());
  std::vector<PlannedCall> calls(count);
  for (PlannedCall& call : calls) {
    call.kind = static_cast<OperationKind>(draw_kind(random_));
    call.offset = draw_below(offset_limit);
    call.length = draw_below(4) == 0 ? absl::LogUniform<uint32_t>(random_, 1, max_length)
                                     : 1 + draw_below(max_length);
  }
  return calls;
}

uint32_t Workload::get_shared_file_count() const {
  return (options_.rank_count + kRanksPerSharedFile - 1) / kRanksPerSharedFile;
}

std::string Workload::get_shared_file_name(std::string_view prefix) const {
  return fmt::format("{}-{}", prefix, rank_ % get_shared_file_count());
}

}  // namespace ldfs::check
