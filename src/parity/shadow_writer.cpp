#include "parity/shadow_writer.h"

#include "parity/cell_codec.h"
#include "protocol/cell_messages.h"

namespace ldfs {
namespace {

constexpr Duration kCallTimeout = 60s;
constexpr Duration kCheckInterval = 250ms;
// Of consecutive checks. It ends the wait for a dead host.
constexpr int kMaxSuspectedCheckCount = 12;

Task<Status> wait_for_lasting_suspicion(CellNetwork& network, ServerId server) {
  for (int count = 0; count < kMaxSuspectedCheckCount;) {
    co_await sleep_for(network.get_clock(), kCheckInterval);
    network.check_liveness(server);
    count = network.is_suspected(server) ? count + 1 : 0;
  }
  co_return make_error(ETIMEDOUT, "no answer to keepalives");
}

template <typename Request>
Task<Status> call_server(CellNetwork& network, ServerId server, Request request) {
  const std::shared_ptr<Connection> connection = network.connect(server);
  if (!connection) co_return make_error(EAGAIN, "no address in the map");
  co_return (co_await connection->call(std::move(request), kCallTimeout, Destination::make(server)))
      .status();
}

template <typename Request>
Task<Status> call_owner(CellNetwork& network, CellPosition position, Request request) {
  request.group = position.get_group();
  const ServerId server = find_cell_owner(network.get_code_tables(), request.group).value_or(0);
  const Future<Status> result(network.get_clock());
  TaskGroup tasks;
  tasks.spawn(forward_result(call_server(network, server, std::move(request)), result));
  tasks.spawn(forward_result(wait_for_lasting_suspicion(network, server), result));
  co_return add_context(co_await result,
                        fmt::format("cell {} of code set {} on server id {}", position.cell_index,
                                    position.set_index, server));
}

// Sends each of `requests` to the position with its index, in the set of the file's `group`.
template <typename Request>
Task<Status> call_code_set(CellNetwork& network, GroupId group, std::vector<Request> requests) {
  const uint32_t data_cell_count = requests.front().shadow.data_cell_count;
  const CodeTable* table = find_code_table(network.get_code_tables(), data_cell_count);
  if (table == nullptr) {
    co_return make_error(EAGAIN, "the map has no table for the code {}+{} yet", data_cell_count,
                         kParityCellCount);
  }
  std::vector<Task<Status>> calls;
  calls.reserve(requests.size());
  for (uint32_t index = 0; index < requests.size(); ++index) {
    calls.push_back(call_owner(network, {table->id, table->locate_set(group), index},
                               std::move(requests[index])));
  }
  Status result;
  for (const Status& status : co_await wait_for_all(network.get_clock(), std::move(calls)))
    result.Update(status);
  co_return result;
}

// Returns the data cells, of which the last ones may end in zeros.
StatusOr<std::vector<Payload>> split_stripe(const Payload& stripe, uint32_t count, size_t size) {
  std::vector<Payload> cells;
  uint32_t checksum = 0;
  for (size_t index = 0; index < count; ++index) {
    const size_t offset = std::min(index * size, stripe.data.size());
    const size_t length = std::min(size, stripe.data.size() - offset);
    Payload cell = make_payload(stripe.data.slice(offset, length));
    checksum = combine_crc32c(checksum, cell.checksum, length);
    if (length < size) {
      Buffer padded = Buffer::allocate(size);
      std::fill_n(std::copy_n(cell.data.data(), length, padded.data()), size - length, '\0');
      cell = {compute_crc32c(padded.view().substr(length), cell.checksum), padded};
    }
    cells.push_back(std::move(cell));
  }
  if (checksum == stripe.checksum) return cells;
  return make_error(EBADMSG, "the stripe does not match its checksum");
}

// Computes kParityCellCount cells from `first_target` on, from the cells from `first_source` on.
std::array<Payload, kParityCellCount> compute_payloads(const std::vector<Payload>& cells,
                                                       uint32_t first_source,
                                                       uint32_t first_target) {
  std::vector<SourceCell> sources;
  for (uint32_t index = first_source; index < cells.size(); ++index)
    sources.push_back({index, cells[index].data.data()});
  std::array<Payload, kParityCellCount> payloads;
  std::vector<TargetCell> targets;
  for (Payload& payload : payloads) {
    payload.data = Buffer::allocate(cells.front().data.size());
    targets.push_back({first_target++, payload.data.data()});
  }
  compute_cells(sources, targets, cells.front().data.size());
  for (Payload& payload : payloads) payload = make_payload(payload.data);
  return payloads;
}

Status append_parity(std::vector<Payload>& cells) {
  std::ranges::copy(compute_payloads(cells, 0, cells.size()), std::back_inserter(cells));
  const auto decoded = compute_payloads(cells, kParityCellCount, 0);
  for (size_t index = 0; index < decoded.size(); ++index) {
    if (decoded.at(index).checksum != cells[index].checksum)
      return make_error(EBADMSG, "the parity does not decode to data cell {}", index);
  }
  return OkStatus();
}

}  // namespace

Task<Status> store_stripe(CellNetwork& network, Shadow shadow, uint64_t stripe_index,
                          Payload stripe) {
  LDFS_CO_RETURN_IF_ERROR(check_shadow(shadow));
  if (stripe_index >= shadow.count_stripes() ||
      stripe.data.size() != shadow.get_stripe_range(stripe_index).size()) {
    co_return make_error(EINVAL, "a shadow of {} bytes has no stripe {} of {} bytes", shadow.size,
                         stripe_index, stripe.data.size());
  }
  StatusOr<std::vector<Payload>> cells =
      split_stripe(stripe, shadow.data_cell_count, shadow.get_cell_range(stripe_index).size());
  LDFS_CO_RETURN_IF_ERROR(cells.status());
  LDFS_CO_RETURN_IF_ERROR(append_parity(*cells));
  std::vector<StoreCellRequest> requests;
  for (Payload& cell : *cells)
    requests.push_back({.shadow = shadow, .stripe_index = stripe_index, .cell = std::move(cell)});
  co_return co_await call_code_set(
      network, locate_group(shadow.layout, shadow.get_stripe_range(stripe_index).begin),
      std::move(requests));
}

Task<Status> commit_cells(CellNetwork& network, Shadow shadow, GroupId group) {
  LDFS_CO_RETURN_IF_ERROR(check_shadow(shadow));
  if (count_cell_bytes(shadow, group) == 0) co_return OkStatus();
  co_return co_await call_code_set(
      network, group,
      std::vector(shadow.get_cell_count(),
                  CommitCellsRequest{.shadow = shadow, .file_group = group}));
}

}  // namespace ldfs
