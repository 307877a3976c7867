#pragma once

#include <memory>

#include "manager/admin_service.h"
#include "manager/cluster_upgrader.h"
#include "manager/manager_frontend.h"
#include "manager/status_service.h"
#include "protocol/data_messages.h"
#include "transport/reply_channel.h"

namespace ldfs {

// Refuses the requests that a manager may not serve now, and passes the others to their services.
class RequestDispatcher final : public FrontendHost {
 public:
  // All arguments outlive the dispatcher.
  RequestDispatcher(ManagerContext& context, RoleController& role, RevocationService& revocations,
                    StatusService& status);

  void dispatch_frame(const std::shared_ptr<ReplyChannel>& connection, const Frame& frame) override;
  void confirm_reads(ReadBatch batch, absl::AnyInvocable<void(bool)> on_result) override;
  uint64_t get_request_count() const { return request_count_; }
  uint64_t get_report_request_count() const { return report_request_count_; }

 private:
  Status check_request(Role role, MessageType type) const;
  Task<> run_confirmation(ReadBatch batch, absl::AnyInvocable<void(bool)> on_result);
  // Returns false if no service takes the frame.
  bool start_request(const std::shared_ptr<ReplyChannel>& connection, const Frame& frame);
  template <typename Request, typename Handler>
  bool try_serve(const std::shared_ptr<ReplyChannel>& connection, const Frame& frame,
                 Handler handle);
  template <typename... Requests, typename Service>
  bool try_service(const std::shared_ptr<ReplyChannel>& connection, const Frame& frame,
                   Service& service);

  Task<StatusOr<RouteDelta>> get_routes(GetRoutesRequest request);
  template <typename... Requests>
  bool try_voter(const std::shared_ptr<ReplyChannel>& connection, const Frame& frame);
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call_voter(Request request);

  ManagerContext& context_;
  RoleController& role_;
  RevocationService& revocations_;
  StatusService& status_;
  ServerRegistry registry_;
  AdminService admin_;
  ClusterUpgrader upgrader_{context_};
  uint64_t request_count_ = 0;
  uint64_t report_request_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace ldfs
