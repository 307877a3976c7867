#include "simulation/swarm/dishonest_client.h"

#include "common/probe.h"

namespace ldfs {
namespace {

constexpr uint32_t kUid = kDishonestUid;
constexpr Duration kTimeout = 300ms;
constexpr int kSequencesPerRound = 8;

// A ReserveResendRequest with any fields.
struct AnyReservation {
  static constexpr MessageType kType = ReserveResendRequest::kType;
  using Reply = ReserveResendReply;

  WriteRequest write;
};

}  // namespace

DishonestClient::DishonestClient(SimulatedCluster& cluster, Duration round_duration)
    : process_(cluster.get_simulator().add_process("dishonest-client")),
      random_(cluster.get_simulator().get_random().generate_uint64()),
      credential_(cluster.issue_credential(Role::kUser, kUid)),
      round_duration_(round_duration) {
  for (const ManagerNode& manager : cluster.get_managers()) {
    managers_.emplace_back(process_.get_runtime(), get_node_address(manager.get_name()),
                           credential_);
  }
}

Status DishonestClient::stop() {
  tasks_.cancel_all();
  return status_;
}

template <typename Request>
Task<> DishonestClient::expect_refusal(Channel& channel, Request request) {
  const Status status = (co_await channel.call(std::move(request), kTimeout)).status();
  if (get_errno(status) == EACCES || get_errno(status) == EPERM)
    hit_probe<"fault.dishonest_request_refused">();
  if (!status.ok()) co_return;
  status_.Update(make_error(EACCES, "a forbidden request of type {} succeeded",
                            static_cast<int>(Request::kType)));
}

Task<> DishonestClient::send_requests() {
  while (true) {
    co_await sleep_for(process_.get_clock(),
                       random_.draw_duration(1ms, 2 * round_duration_ / kSequencesPerRound));
    const auto routes = co_await get_manager().call(GetRoutesRequest{}, kTimeout);
    auto page = co_await get_manager().call(ReadDirectoryRequest{.location = {"/"}}, kTimeout);
    if (!routes.ok() || routes->servers.empty() || !page.ok() || page->entries.empty()) continue;
    routes_ = *routes;
    const auto target = co_await get_manager().call(
        LookupRequest{.location = {random_.draw_element(page->entries).name}}, kTimeout);
    if (!target.ok() || target->attributes.uid == kUid) {
      co_await send_extreme_values();
      continue;
    }
    co_await (this->*random_.draw_choice({&DishonestClient::reuse_request_number,
                                          &DishonestClient::exceed_permissions,
                                          &DishonestClient::misuse_capability}))(*target);
    if (random_.draw_bool()) co_await send_extreme_values();
  }
}

// Resends a successful removal with the fields of another one.
Task<> DishonestClient::reuse_request_number(LookupReply target) {
  const Location location{"/dishonest-temporary"};
  if (!(co_await open_own_file(location.path)).ok()) co_return;
  Channel& manager = get_manager();
  const auto entry = co_await manager.call(LookupRequest{.location = location}, kTimeout);
  if (!entry.ok()) co_return;
  RemoveEntryRequest removal{
      .id = allocate_id(), .location = location, .expected = entry->get_version()};
  if (!(co_await manager.call(removal, kTimeout)).ok()) co_return;
  hit_probe<"fault.request_number_reused">();
  removal.expected = target.get_version();
  co_await expect_refusal(manager, removal);
  co_await expect_refusal(
      manager,
      RenameRequest{.id = removal.id, .source = location, .expected_target = target.get_version()});
}

Task<> DishonestClient::exceed_permissions(LookupReply target) {
  const Location location{.base = target.attributes.layout.inode};
  const auto user =
      random_.draw_choice<std::optional<User>>({{}, User{0, {0}}, User{kUid, {kUid, 0}}});
  co_await expect_refusal(get_manager(),
                          OpenRequest{allocate_id(), user, location, {.can_write = true}});
  co_await expect_refusal(get_manager(),
                          SetAttributesRequest{allocate_id(), user, location, {.mode = 0666}});
  co_await expect_refusal(get_manager(), MarkModifiedRequest{target.capability});
  co_await expect_refusal(get_manager(),
                          RemoveEntryRequest{allocate_id(), user, location, target.get_version()});
}

Task<> DishonestClient::misuse_capability(LookupReply target) {
  const auto file = co_await open_own_file("/dishonest");
  if (!file.ok()) co_return;
  Capability capability = random_.draw_choice({file->capability, target.capability});
  capability.layout = target.capability.layout;
  capability.can_write |= random_.draw_bool();
  const WriteRequest request = draw_write(capability);
  co_await expect_refusal(get_primary(request.group), request);
  co_await expect_refusal(get_primary(request.group), AnyReservation{request});
  co_await expect_refusal(
      get_primary(request.group),
      AppendRecordRequest{.capability = capability, .payload = request.payload});
  co_await expect_refusal(get_primary(request.group),
                          StageAppendRequest{capability, 0, 1, kTimeout, request.payload});
  const GroupId home_group = locate_home_group(capability.layout);
  Channel& home = get_primary(home_group);
  co_await expect_refusal(home, ResizeRequest{.capability = capability, .timeout = kTimeout});
  co_await expect_refusal(home, ConfirmResizeRequest{.capability = capability});
  co_await expect_refusal(home, RaiseStripeBoundRequest{capability, 1});
  co_await expect_refusal(home, PrepareFileRequest{{home_group, capability.layout}, 1000});
  co_await expect_refusal(home, FinishFileRequest{{home_group, capability.layout}});
  const InodeId inode = capability.layout.inode;
  co_await expect_refusal(get_primary(request.group), DeleteInodesRequest{{{{inode, inode + 1}}}});
}

// Each attempt redraws all fields but those that a ticket is bound to.
Task<> DishonestClient::send_extreme_values() {
  const auto file = co_await open_own_file("/dishonest");
  if (!file.ok()) co_return;
  hit_probe<"fault.extreme_values_sent">();
  const WriteRequest first = draw_write(file->capability);
  Channel& server = get_primary(first.group);
  uint64_t request_number = first.request_number;
  uint64_t ticket = 0;
  for (int attempt = 0; attempt < 6; ++attempt) {
    WriteRequest request = draw_write(file->capability);
    std::tie(request.group, request.range, request.request_number, request.ticket) =
        std::tie(first.group, first.range, request_number, ticket);
    if (random_.draw_bool(0.2))
      std::ignore = co_await server.call(AnyReservation{request}, kTimeout);
    const auto reply = co_await server.call(request, kTimeout);
    ticket = reply.ok() && reply->conflict ? reply->conflict->ticket : draw_number();
    if (reply.ok() && !reply->conflict) request_number = draw_number();
  }
  std::ignore = co_await server.call(ReadRequest{.capability = file->capability,
                                                 .range = {draw_number(), draw_number()},
                                                 .timeout = Duration(draw_number())},
                                     kTimeout);
  std::ignore = co_await server.call(
      GetSizeRequest{file->capability, {first.group, static_cast<GroupId>(draw_number())}},
      kTimeout);
  co_await send_extreme_resize(file->capability);
}

Task<> DishonestClient::send_extreme_resize(Capability capability) {
  Channel& home = get_primary(locate_home_group(capability.layout));
  const auto draw_kind = [&] {
    return static_cast<ResizeKind>(random_.draw_choice({0, 1, 2, 255}));
  };
  const auto reply = co_await home.call(
      ResizeRequest{capability, draw_kind(), draw_number(), std::nullopt,
                    static_cast<uint32_t>(draw_number()), Duration(draw_number())},
      kTimeout);
  ResizeProposal proposal{draw_number(), {}, draw_number()};
  if (reply.ok() && reply->proposal) proposal = *reply->proposal;
  const WriteRequest piece = draw_write(capability);
  Channel& server = get_primary(piece.group);
  std::ignore =
      co_await server.call(StageAppendRequest{capability, piece.range.begin, proposal.transaction,
                                              piece.timeout, piece.payload},
                           kTimeout);
  if (random_.draw_bool()) proposal.size = draw_number();
  std::ignore = co_await home.call(
      ConfirmResizeRequest{capability, draw_kind(), proposal, Duration(draw_number())}, kTimeout);
  std::ignore = co_await server.call(AppendRecordRequest{capability,
                                                         piece.range.begin,
                                                         {draw_number(), draw_number()},
                                                         piece.request_number,
                                                         piece.low_water_mark,
                                                         piece.fence,
                                                         piece.has_unanswered_attempt,
                                                         piece.timeout,
                                                         piece.payload},
                                     kTimeout);
  std::ignore = co_await home.call(
      RaiseStripeBoundRequest{capability, static_cast<uint32_t>(draw_number()), kTimeout},
      kTimeout);
}

Task<StatusOr<OpenReply>> DishonestClient::open_own_file(std::string path) {
  return get_manager().call(
      OpenRequest{.id = allocate_id(),
                  .location = {std::move(path)},
                  .parameters = {.can_read = true, .can_write = true, .creates = true}},
      kTimeout);
}

MutationId DishonestClient::allocate_id() {
  ++last_request_number_;
  return {last_request_number_, last_request_number_, random_.draw_bool()};
}

WriteRequest DishonestClient::draw_write(const Capability& capability) {
  constexpr uint64_t kLength = 10;
  const auto offset = random_.draw_choice<uint64_t>({0, kMaxFileSize - kLength, draw_number()});
  return {.capability = capability,
          .group = locate_group(capability.layout, offset),
          .range = {offset, offset + kLength},
          .request_number = draw_number(),
          .low_water_mark = draw_number(),
          .fence = {random_.draw_choice<Epoch>({0, 0, UINT32_MAX}), draw_number()},
          .conflict_count = static_cast<uint32_t>(draw_number()),
          .has_unanswered_attempt = random_.draw_bool(),
          .timeout = random_.draw_choice({kTimeout, kTimeout, Duration(draw_number())}),
          .timing = {.elapsed = Duration(draw_number())},
          .payload_source = static_cast<PayloadSource>(random_.draw_choice({0, 0, 0, 1, 1, 255})),
          .payload = make_payload(Buffer::copy_from(random_.draw_bytes(kLength)))};
}

uint64_t DishonestClient::draw_number() {
  return random_.draw_choice<uint64_t>(
      {0, 1, kMaxFileSize, kMaxFileSize + 1, UINT64_MAX, random_.generate_uint64()});
}

Channel& DishonestClient::get_manager() { return random_.draw_element(managers_); }

// Returns any server if the routes have no primary for `group`.
Channel& DishonestClient::get_primary(GroupId group) {
  const auto route = std::ranges::find(routes_.groups, group, &GroupRoute::id);
  const bool has_primary = route != routes_.groups.end() && !route->servers.empty();
  const ServerEntry& server = routes_.servers.at(has_primary ? route->servers.front() : 0);
  return servers_
      .try_emplace(server.id, process_.get_runtime(), server.address, credential_,
                   Destination::make(server.id))
      .first->second;
}

}  // namespace ldfs
