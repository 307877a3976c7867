#include "etcd/membership.h"

#include <protozero/pbf_writer.hpp>

#include "etcd/protobuf_fields.h"
#include "etcd/transaction_format.h"

namespace ldfs::etcd {
namespace {

constexpr size_t kMaxConcurrentRequests = 4;
constexpr Duration kRequestTimeout = 2s;

constexpr const char* kListMethod = "etcdserverpb.Cluster/MemberList";
constexpr const char* kAddMethod = "etcdserverpb.Cluster/MemberAdd";

// Field numbers of etcd's rpc.proto, named after their message and field.
constexpr uint32_t kListResponseMembers = 2;
constexpr uint32_t kAddRequestPeerUrls = 1;
constexpr uint32_t kAddRequestIsLearner = 2;
constexpr uint32_t kAddResponseMembers = 3;
constexpr uint32_t kMemberId = 1;
constexpr uint32_t kMemberName = 2;
constexpr uint32_t kMemberPeerUrls = 3;
constexpr uint32_t kMemberClientUrls = 4;
constexpr uint32_t kMemberIsLearner = 5;

StatusOr<std::vector<MemberEntry>> decode_members(const StatusOr<std::string>& response,
                                                  uint32_t field) {
  if (!response.ok()) return response.status();
  std::vector<MemberEntry> members;
  try {
    for (protozero::pbf_reader reader(*response);
         reader.next(field, protozero::pbf_wire_type::length_delimited);) {
      const protozero::pbf_reader member = reader.get_message();
      members.push_back({.id = get_integer(member, kMemberId),
                         .name = get_bytes(member, kMemberName).to_string(),
                         .peer_url = get_bytes(member, kMemberPeerUrls).to_string(),
                         .client_url = get_bytes(member, kMemberClientUrls).to_string(),
                         .is_learner = get_integer(member, kMemberIsLearner) != 0});
    }
  } catch (const protozero::exception&) {
    return make_error(EIO, "malformed member list from etcd");
  }
  return members;
}

}  // namespace

Task<StatusOr<std::vector<MemberEntry>>> read_applied_members(Gateway& gateway, std::string url,
                                                              Duration timeout) {
  co_return decode_members(co_await gateway.call_grpc(std::move(url), kListMethod, "", timeout),
                           kListResponseMembers);
}

Membership::Membership(EventLoop& loop, const LauncherOptions& options)
    : gateway_(loop, options, kMaxConcurrentRequests) {}

Task<Status> Membership::check_quorum(std::string url) {
  const StatusOr<std::string> response = co_await gateway_.call_grpc(
      std::move(url), kTransactionMethod, encode_transaction({}), kRequestTimeout);
  co_return response.status();
}

Task<StatusOr<MemberStatus>> Membership::get_status(std::string url) {
  const StatusOr<Json> response =
      co_await gateway_.call(std::move(url), "maintenance/status", Json::object(), kRequestTimeout);
  if (!response.ok()) co_return response.status();
  co_return MemberStatus{.id = get_uint64(get_field(*response, "header"), "member_id"),
                         .leader_id = get_uint64(*response, "leader"),
                         .commit_index = get_uint64(*response, "raftIndex"),
                         .applied_index = get_uint64(*response, "raftAppliedIndex"),
                         .is_learner = response->value("isLearner", false)};
}

// The peer port serves no JSON method, so it answers with an error.
Task<bool> Membership::is_peer_url_reachable(std::string peer_url) {
  const int error_number = get_errno((co_await get_status(std::move(peer_url))).status());
  co_return error_number != EAGAIN&& error_number != ETIMEDOUT;
}

Task<StatusOr<std::vector<MemberEntry>>> Membership::list_members(std::string url) {
  LDFS_CO_RETURN_IF_ERROR(co_await check_quorum(url));
  co_return co_await read_applied_members(gateway_, url, kRequestTimeout);
}

Task<StatusOr<std::vector<MemberEntry>>> Membership::add_learner(std::string url,
                                                                 std::string peer_url) {
  std::string request;
  protozero::pbf_writer writer(request);
  writer.add_string(kAddRequestPeerUrls, peer_url);
  writer.add_bool(kAddRequestIsLearner, true);
  co_return decode_members(
      co_await gateway_.call_grpc(std::move(url), kAddMethod, request, kRequestTimeout),
      kAddResponseMembers);
}

Task<Status> Membership::promote_member(std::string url, uint64_t id) {
  return send_request(std::move(url), "cluster/member/promote", {{"ID", std::to_string(id)}});
}

Task<Status> Membership::remove_member(std::string url, uint64_t id) {
  return send_request(std::move(url), "cluster/member/remove", {{"ID", std::to_string(id)}});
}

Task<Status> Membership::move_leadership(std::string url, uint64_t successor_id) {
  return send_request(std::move(url), "maintenance/transfer-leadership",
                      {{"targetID", std::to_string(successor_id)}});
}

Task<Status> Membership::set_peer_url(std::string url, uint64_t id, std::string peer_url) {
  return send_request(
      std::move(url), "cluster/member/update",
      {{"ID", std::to_string(id)}, {"peerURLs", Json::array({std::move(peer_url)})}});
}

Task<Status> Membership::send_request(std::string url, std::string method, Json request) {
  const StatusOr<Json> response = co_await gateway_.call(std::move(url), std::move(method),
                                                         std::move(request), kRequestTimeout);
  co_return response.status();
}

}  // namespace ldfs::etcd
