#include "agent/preload_transfers.h"

#include <memory>
#include <span>
#include <string_view>
#include <utility>

namespace ldfs {
namespace {

static_assert(preload::kSlotSize >= kMaxStripeSize);

// Returns null unless `transfer` is one of several parts of a write.
std::shared_ptr<CallStart> find_call_start(PreloadRegion& region, const AgentFile& file,
                                           const preload::Transfer& transfer) {
  const bool is_part = transfer.operation == preload::Operation::kWrite &&
                       region.get_control(transfer.slot_index).is_split_call != 0;
  return is_part ? region.get_window(transfer.slot_index).get_call_start(file) : nullptr;
}

Task<StatusOr<TransferOutcome>> run_list(PreloadRegion& region, AgentFile& file,
                                         const preload::Transfer& transfer,
                                         LivenessCheck is_caller_alive) {
  const StatusOr<PreloadList> list = parse_preload_list(
      {region.get_slot(transfer.slot_index), preload::kSlotSize}, transfer.range_count);
  LDFS_CO_RETURN_IF_ERROR(list.status());
  const std::shared_ptr<CallStart> start = find_call_start(region, file, transfer);
  const StatusOr<PreloadListResult> result = co_await run_preload_list(
      file, transfer.operation, *list,
      {.is_caller_alive = std::move(is_caller_alive), .call_start = start.get()});
  LDFS_CO_RETURN_IF_ERROR(result.status());
  if (result->written_end_offset > 0) co_await file.publish_end_offset(result->written_end_offset);
  co_return TransferOutcome{result->byte_count};
}

// A call that exceeds the slot is cut at a stripe boundary.
std::span<char> get_transfer_bytes(const PreloadRegion& region, const AgentFile& file,
                                   const preload::Transfer& transfer) {
  const uint32_t stripe_size = file.get_layout().stripe_size;
  return {region.get_slot(transfer.slot_index),
          transfer.remaining_length <= preload::kSlotSize
              ? transfer.remaining_length
              : preload::kSlotSize - (transfer.offset + preload::kSlotSize) % stripe_size};
}

size_t encode_result(const preload::Transfer& transfer, size_t length, size_t count) {
  const bool is_incomplete = count == length && length < transfer.remaining_length;
  return is_incomplete ? count | preload::kIsIncomplete : count;
}

Task<StatusOr<TransferOutcome>> read_range(const PreloadRegion& region, AgentFile& file,
                                           const preload::Transfer& transfer) {
  const std::span<char> bytes = get_transfer_bytes(region, file, transfer);
  TransferOutcome outcome;
  const bool may_defer = (transfer.flags & preload::kMayDeferVerification) != 0;
  const StatusOr<size_t> count =
      co_await file.read(bytes, transfer.offset, may_defer ? &outcome.copies : nullptr);
  LDFS_CO_RETURN_IF_ERROR(count.status());
  outcome.result = encode_result(transfer, bytes.size(), *count);
  co_return outcome;
}

Task<StatusOr<TransferOutcome>> write_range(PreloadRegion& region, AgentFile& file,
                                            const preload::Transfer& transfer,
                                            LivenessCheck is_caller_alive) {
  const std::span<char> bytes = get_transfer_bytes(region, file, transfer);
  StatusOr<uint64_t> end_offset = transfer.offset + bytes.size();
  if (transfer.offset >= preload::kAppendOffset) {
    end_offset = co_await file.append({bytes.data(), bytes.size()}, std::move(is_caller_alive));
    LDFS_CO_RETURN_IF_ERROR(end_offset.status());
  } else {
    const std::shared_ptr<CallStart> start = find_call_start(region, file, transfer);
    IoOptions options{.is_caller_alive = std::move(is_caller_alive), .call_start = start.get()};
    if ((transfer.flags & preload::kHasChecksum) != 0) options.checksum = transfer.checksum;
    const IoRange range{transfer.offset, bytes};
    LDFS_CO_RETURN_IF_ERROR(co_await file.write_list({&range, 1}, std::move(options)));
  }
  region.get_control(transfer.slot_index).written_end_offset = *end_offset;
  if (!bytes.empty()) co_await file.publish_end_offset(*end_offset);
  co_return TransferOutcome{encode_result(transfer, bytes.size(), bytes.size())};
}

}  // namespace

Task<StatusOr<TransferOutcome>> run_transfer(PreloadRegion& region, AgentFile& file,
                                             const preload::Transfer& transfer,
                                             LivenessCheck is_caller_alive) {
  if (transfer.range_count > 0) return run_list(region, file, transfer, std::move(is_caller_alive));
  return transfer.operation == preload::Operation::kRead
             ? read_range(region, file, transfer)
             : write_range(region, file, transfer, std::move(is_caller_alive));
}

}  // namespace ldfs
