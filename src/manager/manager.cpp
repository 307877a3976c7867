#include "manager/manager.h"

#include <functional>

#include "manager/request_dispatcher.h"
#include "transport/acceptor.h"
#include "transport/connection_list.h"

namespace ldfs {

class Manager::Implementation {
 public:
  Implementation(Runtime runtime, KeyValueStore& store, ManagerOptions options,
                 BallotHandler on_ballot)
      : context_(runtime, store, std::move(options), [this] { role_.schedule_planning(); }),
        revocations_(runtime.clock, store, context_.monitor,
                     [this](const auto& ids) {
                       if (acceptor_) acceptor_->revoke_credentials(ids);
                     }),
        role_(context_, revocations_, std::move(on_ballot)) {}

  Task<Status> run() {
    const ManagerOptions& options = context_.options;
    auto acceptor =
        Acceptor::listen(context_.runtime, {options.listen_address, options.cluster_key},
                         std::bind_front(&ConnectionList::add_connection, &connections_));
    if (!acceptor.ok()) co_return acceptor.status();
    acceptor_ = *std::move(acceptor);
    co_return co_await role_.run();
  }

  ManagerMetrics get_metrics() const {
    return {context_.counters, dispatcher_.get_request_count(),
            dispatcher_.get_report_request_count(), connections_.size(),
            status_.build_status(context_.get_state(), role_.get_store_status())};
  }

 private:
  ManagerContext context_;
  RevocationService revocations_;
  RoleController role_;
  StatusService status_{context_, role_};
  RequestDispatcher dispatcher_{context_, role_, revocations_, status_};
  ConnectionList connections_{context_.options.max_client_connections,
                              std::bind_front(&RequestDispatcher::dispatch_frame, &dispatcher_)};
  std::unique_ptr<Acceptor> acceptor_;
};

Manager::Manager(Runtime runtime, KeyValueStore& store, ManagerOptions options,
                 BallotHandler on_ballot)
    : implementation_(std::make_unique<Implementation>(runtime, store, std::move(options),
                                                       std::move(on_ballot))) {}

Manager::~Manager() = default;

Task<Status> Manager::run() { return implementation_->run(); }

ManagerMetrics Manager::get_metrics() const { return implementation_->get_metrics(); }

}  // namespace ldfs
