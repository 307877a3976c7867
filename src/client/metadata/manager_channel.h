#pragma once

#include <map>
#include <memory>
#include <optional>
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

// Sends requests to whichever manager answers. All clients try the managers in the same order, so
// that concurrent requests normally share one manager's transactions. It connects on first use,
// and must outlive the tasks that it returns.
class ManagerChannel {
 public:
  ManagerChannel(Runtime runtime, ManagerChannelOptions options);

  // Resends `request` to the next manager after a connection failure, silence, or a
  // RequestOutcome that is not final, and fails with ETIMEDOUT after `timeout`. One manager can
  // have a wrong clock, or an outdated key, release or copy of the data. So an expiry, a refused
  // handshake or EIO is final only if no manager serves and most refuse.
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call(Request request, Duration timeout) {
    const TimePoint start_time = runtime_.clock.now();
    const TimePoint deadline = start_time + timeout;
    const std::shared_ptr<void> call_token = start_monitoring();
    CallFailures failures;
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
      if (attempt_count >= options_.addresses.size() &&
          2 * failures.refusals.size() > options_.addresses.size()) {
        co_return failures.convert_refusal(failures.refusals.begin()->second);
      }
      if constexpr (requires { request.id.is_resend; })
        request.id.is_resend |= failures.may_have_effect;
      co_await wait_before_resend(attempt_count, deadline);
    }
    co_return make_timeout_error(timeout, failures.last_answer);
  }

 private:
  struct CallFailures {
    void add_result(size_t address_index, const Connection& connection, const Status& status);
    // A refused credential gives EACCES, or EIO if the call may have changed the namespace.
    Status convert_refusal(const Status& refusal) const;

    std::map<size_t, Status> refusals;  // By address index.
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
};

}  // namespace ldfs
