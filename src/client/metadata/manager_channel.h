#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "transport/silence_detector.h"
#include "transport/timed_call.h"

namespace ldfs {

struct ManagerChannelOptions {
  std::vector<std::string> addresses;  // Not empty.
  Credential credential;
  // A manager that answers no keepalive for this long is abandoned for the next one. The timeout
  // doubles whenever all managers have exceeded it, up to 8 times this value.
  Duration silence_timeout = 500ms;
};

// Whether a call's EACCES means that the credential is refused, and says nothing of a file.
bool is_credential_refusal(const Status& status);

// Sends requests to whichever manager answers, and moves to the leader if that answers too. It
// connects on first use, and must outlive the tasks that it returns.
class ManagerChannel {
 public:
  ManagerChannel(Runtime runtime, ManagerChannelOptions options);

  // Resends `request` to the next manager after a connection failure, silence, or a
  // RequestOutcome that is not final, and fails with ETIMEDOUT after `timeout`. One manager can
  // have a wrong clock, or an outdated key, release or copy of the data. So an expiry, a refused
  // handshake or EIO is final only if no manager serves and most refuse. Most can have
  // outdated data, so EIO also waits for a manager that is about to serve.
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call(Request request, Duration timeout) {
    return call_since(runtime_.clock.now(), std::move(request), timeout);
  }
  // For a request with ages at `start_time`. The thread may have been paused since then.
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call_since(TimePoint start_time, Request request,
                                                     Duration timeout) {
    const TimePoint deadline = start_time + timeout;
    const std::shared_ptr<void> call_token = start_monitoring();
    CallFailures failures;
    std::optional<Status> refusal;
    for (size_t attempt_count = 1; runtime_.clock.now() < deadline; ++attempt_count) {
      const std::shared_ptr<Connection> connection = get_connection();
      const size_t address_index = address_index_;
      if constexpr (requires { request.id.timeout; })
        request.id.timeout = deadline - runtime_.clock.now();
      auto reply = co_await send_attempt(*connection, request, start_time, deadline);
      if constexpr (requires { request.id.request_number; })
        failures.has_sent_mutation |=
            request.id.request_number != 0 && connection->is_established();
      if (get_errno(reply.status()) == EKEYREJECTED)
        co_return failures.convert_refusal(reply.status());
      failures.add_result(address_index, *connection, reply.status());
      if (finish_attempt(*connection, reply.status())) co_return reply;
      refusal = failures.find_majority_refusal(options_.addresses.size());
      if (attempt_count >= options_.addresses.size() && refusal &&
          (get_errno(*refusal) != EIO ||
           !failures.may_serve_soon(options_.addresses.size(),
                                    runtime_.clock.now() - start_time))) {
        break;
      }
      if constexpr (requires { request.id.is_resend; })
        request.id.is_resend |= failures.may_have_effect;
      co_await wait_before_resend(attempt_count, deadline);
    }
    co_return refusal ? failures.convert_refusal(*refusal)
                      : make_timeout_error(timeout, failures.last_answer);
  }
  // Unless a call is running. The next call connects again.
  void close_idle_connection();

 private:
  struct CallFailures {
    void add_result(size_t address_index, const Connection& connection, const Status& status);
    std::optional<Status> find_majority_refusal(size_t manager_count) const;
    bool may_serve_soon(size_t manager_count, Duration call_age) const;
    // A refused credential gives EACCES, or EIO if the call may have changed the namespace.
    Status convert_refusal(const Status& refusal) const;

    std::map<size_t, Status> refusals;  // By address index.
    std::set<size_t> unready_managers;  // Their last answer asked for a resend.
    Status last_answer;                 // It says more than the failure of a manager that is down.
    bool may_have_effect = false;
    bool has_sent_mutation = false;
  };

  template <typename Request>
  auto send_attempt(Connection& connection, const Request& request,
                    [[maybe_unused]] TimePoint start_time, TimePoint deadline) {
    if constexpr (requires { request.timing; }) {
      return call_with_timing(runtime_.clock, connection, request, start_time, deadline);
    } else {
      return connection.call(request, deadline - runtime_.clock.now());
    }
  }

  // The connection is checked for silence while any returned token exists.
  std::shared_ptr<void> start_monitoring();
  void schedule_silence_check();
  void check_silence();
  std::shared_ptr<Connection> get_connection();
  std::shared_ptr<Connection> connect_manager(size_t address_index);
  void handle_leader_hint(const Frame& frame);
  Task<> move_to_leader(size_t address_index);
  void abandon_connection(const Status& reason);
  // Returns whether `status` is the result of the call.
  bool finish_attempt(const Connection& connection, const Status& status);
  Task<> wait_before_resend(size_t attempt_count, TimePoint deadline) const;
  Status make_timeout_error(Duration timeout, const Status& last_answer) const;

  Runtime runtime_;
  ManagerChannelOptions options_;
  SessionId session_nonce_;
  size_t address_index_ = 0;
  std::shared_ptr<Connection> connection_;
  Status last_failure_;
  std::optional<TimePoint> outage_start_;  // The first failure since a reply or an idle period.
  SilenceDetector silence_;
  size_t silent_manager_count_ = 0;  // Managers abandoned for silence since the last reply.
  std::weak_ptr<void> call_token_;
  Timer silence_timer_;
  std::optional<size_t> leader_index_;  // From the last LeaderHint.
  TimePoint next_move_time_;
  Duration move_delay_{};  // It doubles, because the link to the leader may fail only under load.
  TaskGroup move_task_;
};

}  // namespace ldfs
