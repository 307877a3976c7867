#include "manager/manager.h"

#include <functional>

#include "manager/request_dispatcher.h"
#include "transport/stream_distributor.h"

namespace ldfs {

class Manager::Implementation {
 public:
  Implementation(LoopGroup& loops, KeyValueStore& store, NamespaceCache& cache,
                 ManagerOptions options, BallotHandler on_ballot)
      : loops_(loops),
        context_(loops.get_runtime(0), store, std::move(options),
                 [this] { role_.schedule_planning(); }),
        revocations_(context_.runtime.clock, store, context_.monitor,
                     [this](const auto& ids) {
                       visit_frontends([&](auto& frontend) { frontend.revoke_credentials(ids); });
                     }),
        role_(context_, cache, revocations_, std::move(on_ballot)),
        frontend_context_(std::make_shared<FrontendContext>(FrontendContext{
            loops, cache, context_.options.cluster_key,
            std::make_shared<ConnectionQuota>(context_.options.max_client_connections),
            role_.get_namespace_leader().get_generation_number(), &dispatcher_})) {
    for (size_t index = 0; index < loops.size(); ++index) {
      frontends_.push_back(std::make_shared<ManagerFrontend>(frontend_context_, index));
    }
  }
  Implementation(const Implementation&) = delete;
  Implementation& operator=(const Implementation&) = delete;
  ~Implementation() {
    visit_frontends([](ManagerFrontend& frontend) { frontend.shut_down(); });
    frontend_context_->host = nullptr;
  }

  Task<Status> run() {
    LDFS_CO_RETURN_IF_ERROR(distributor_.listen(context_.options.listen_address));
    co_return co_await role_.run();
  }

  ManagerMetrics get_metrics() const {
    size_t connection_count = 0;
    visit_frontends([&](auto& frontend) { connection_count += frontend.get_connection_count(); });
    return {context_.counters,
            dispatcher_.get_request_count(),
            dispatcher_.get_report_request_count(),
            connection_count,
            status_.build_status(context_.get_state(), role_.get_store_status()),
            role_.list_quotas()};
  }

 private:
  void visit_frontends(absl::FunctionRef<void(ManagerFrontend&)> visit) const {
    for (size_t index = 0; index < frontends_.size(); ++index) {
      loops_.run_and_wait(index, [&] { visit(*frontends_[index]); });
    }
  }

  void assign_stream(std::unique_ptr<Stream> stream, const FrameHeader& header) {
    if (loops_.size() == 1 || header.destination.shard_number == kManagerMainLoop.shard_number) {
      return frontends_.front()->add_stream(std::move(stream), header);
    }
    const size_t index = 1 + (assigned_stream_count_++ % (loops_.size() - 1));
    loops_.send(0, index,
                [frontend = frontends_[index], stream = std::move(stream), header]() mutable {
                  frontend->add_stream(std::move(stream), header);
                });
  }

  LoopGroup& loops_;
  std::vector<std::shared_ptr<ManagerFrontend>> frontends_;  // By loop.
  ManagerContext context_;
  RevocationService revocations_;
  RoleController role_;
  StatusService status_{context_, role_};
  RequestDispatcher dispatcher_{context_, role_, revocations_, status_};
  std::shared_ptr<FrontendContext> frontend_context_;
  size_t assigned_stream_count_ = 0;
  StreamDistributor distributor_{context_.runtime, AcceptorOptions().handshake_timeout,
                                 std::bind_front(&Implementation::assign_stream, this)};
};

Manager::Manager(LoopGroup& loops, KeyValueStore& store, NamespaceCache& cache,
                 ManagerOptions options, BallotHandler on_ballot)
    : implementation_(std::make_unique<Implementation>(loops, store, cache, std::move(options),
                                                       std::move(on_ballot))) {}

Manager::~Manager() = default;

Task<Status> Manager::run() { return implementation_->run(); }

ManagerMetrics Manager::get_metrics() const { return implementation_->get_metrics(); }

}  // namespace ldfs
