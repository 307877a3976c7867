#include "parity/cell_fetcher.h"

#include "common/probe.h"
#include "protocol/cell_messages.h"

namespace ldfs {
namespace {

constexpr Duration kCheckInterval = 100ms;
// The kernel scatters into shorter spans more slowly than memcpy() does.
constexpr uint64_t kMinDirectSpanSize = kKiB;

Status copy_reply(const ReadCellsReply& reply, const CellParts& parts, uint64_t byte_count) {
  uint64_t size = 0;
  for (const Payload& payload : reply.parts)
    size += payload.has_valid_checksum() ? payload.data.size() : byte_count + 1;
  if (size != byte_count) return make_refusal(Refusal::kCorruptPayload, "the reply is corrupt");
  auto payload = reply.parts.begin();
  std::string_view input;
  for (const ShadowRange& part : parts) {
    for (std::span<char> output = part.bytes; !output.empty();) {
      if (input.empty()) input = payload++->data.view();
      const size_t count = input.copy(output.data(), output.size());
      input.remove_prefix(count);
      output = output.subspan(count);
    }
  }
  return OkStatus();
}

}  // namespace

Task<> CellFetcher::run_fetches(CellPosition position, std::span<CellFetch> fetches,
                                Duration timeout) {
  Clock& clock = network_.get_clock();
  const TimePoint deadline = std::min(options_.deadline, clock.now() + timeout);
  TaskGroup tasks;
  running_count_ = fetches.size();
  for (CellFetch& fetch : fetches) {
    position.cell_index = fetch.cell_index;
    tasks.spawn(run_fetch(position.get_group(), fetch));
  }
  while (running_count_ > 0 && clock.now() < deadline) {
    if (co_await finished_.wait_for(std::min(kCheckInterval, deadline - clock.now()))) continue;
    bool awaits_live_server = false;
    for (const CellFetch& fetch : fetches) {
      if (fetch.result) continue;
      // Before the check, which may send a keepalive that has had no time for its answer.
      awaits_live_server |= !network_.is_suspected(fetch.server);
      network_.check_liveness(fetch.server);
    }
    if (!awaits_live_server) break;
  }
  for (CellFetch& fetch : fetches) {
    if (fetch.result) continue;
    hit_probe<"parity.fetch_abandoned">();
    fetch.result = make_error(ETIMEDOUT, "no answer");
  }
}

Task<> CellFetcher::run_fetch(GroupId group, CellFetch& fetch) {
  Status status = co_await call_server(group, fetch, /*is_optimistic=*/true);
  // The server then finds its damage, if it is not the parts that share their memory.
  if (find_refusal(status) == Refusal::kCorruptPayload)
    status = co_await call_server(group, fetch, /*is_optimistic=*/false);
  fetch.result = std::move(status);
  if (--running_count_ == 0) finished_.notify_all();
}

Task<Status> CellFetcher::call_server(GroupId group, const CellFetch& fetch, bool is_optimistic) {
  const std::shared_ptr<Connection> connection = network_.connect(fetch.server);
  if (!connection) co_return make_error(EAGAIN, "no address in the map");
  RangeListBuilder builder;
  ReplyDestination::Spans spans;
  for (const ShadowRange& part : fetch.parts) {
    builder.add_range(part.get_range());
    spans.push_back(part.bytes);
  }
  const RangeList ranges = builder.build_list();
  std::shared_ptr<ReplyDestination> destination;
  if (is_optimistic && spans.size() * kMinDirectSpanSize <= ranges.count_bytes())
    destination = std::make_shared<ReplyDestination>(std::move(spans));
  ReadCellsRequest request{
      .group = group,
      .shadow = shadow_,
      .range = ranges.get_bounds(),
      .range_table = ranges.get_table(),
      .accepts_reply_data = destination != nullptr,
      .accepts_unverified_data = is_optimistic && options_.accepts_unverified_data};
  if (options_.capability != nullptr) request.file_capability = *options_.capability;
  const StatusOr<ReadCellsReply> reply =
      co_await connection->call_borrowed(request, options_.deadline - network_.get_clock().now(),
                                         Destination::make(fetch.server), destination);
  // The errno of a failed connection, such as EACCES, says nothing about the file.
  if (!reply.ok() && connection->is_closed() && !is_credential_rejection(reply.status()))
    co_return make_status(EAGAIN, get_message(reply.status()));
  LDFS_CO_RETURN_IF_ERROR(reply.status());
  if (destination && destination->find_verified_size() == ranges.count_bytes())
    co_return OkStatus();
  co_return copy_reply(*reply, fetch.parts, ranges.count_bytes());
}

}  // namespace ldfs
