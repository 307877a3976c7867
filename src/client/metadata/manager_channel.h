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
// For the failure of a call that may have changed the namespace: EACCES would promise that it has
// not, so that becomes EIO.
Status convert_error_after_change(const Status& status);

// Sends requests to whichever manager answers, and moves to the leader if that answers too. It
// connects on first use, and must outlive the tasks that it returns.
class ManagerChannel {
 public:
  ManagerChannel(Runtime runtime, ManagerChannelOptions options);

  // Resends `request` to the next manager after a connection failure, silence, or a
  // RequestOutcome that is not final, and fails with ETIMEDOUT after `timeout`. One manager can
  // have a wrong clock, or an outdated key, release or copy of the data. So an expiry or a
  // refused handshake is final only if no manager serves and most refuse. Most can have outdated
  // data, so EIO is final only if all refuse, or at the timeout.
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
      StatusOr<typename Request::Reply> reply;
      if constexpr (requires { request.id.request_number; }) {
        reply = co_await send_mutation(connection, request, start_time, deadline, failures);
      } else {
        reply = co_await send_attempt(*connection, request, start_time, deadline);
      }
      if (get_errno(reply.status()) == EKEYREJECTED)
        co_return failures.convert_refusal(reply.status());
      failures.add_result(address_index, *connection, reply.status());
      if (finish_attempt(*connection, reply.status())) co_return reply;
      refusal = failures.find_majority_refusal(options_.addresses.size());
      if (attempt_count >= options_.addresses.size() && refusal &&
          (get_errno(*refusal) != EIO || failures.refusals.size() == options_.addresses.size())) {
        break;
      }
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
    // A refused credential gives EACCES, or EIO if the call may have changed the namespace.
    Status convert_refusal(const Status& refusal) const;

    std::map<size_t, Status> refusals;  // By address index.
    Status last_answer;                 // It says more than the failure of a manager that is down.
    bool has_sent_mutation = false;
  };

  struct ClockReading {
    std::weak_ptr<Connection> connection;
    Duration manager_time{};
    TimePoint reply_time;
  };

  // Returns the maximum age of the `id.manager_time` of `request`, or nothing if it needs none. A
  // reading from before a change of the request's names or files costs another attempt.
  template <typename Request>
  static std::optional<Duration> get_max_reading_age([[maybe_unused]] const Request& request) {
    constexpr Duration kMaxAgeForNewName = 1s;
    if constexpr (requires { request.timing; }) return std::nullopt;
    if constexpr (std::is_same_v<Request, OpenRequest>)
      return request.parameters.creates ? std::optional(kMaxAgeForNewName) : std::nullopt;
    if (std::is_same_v<Request, CreateEntryRequest>) return kMaxAgeForNewName;
    // A removal is conditional on the version of its entry.
    if (std::is_same_v<Request, RemoveEntryRequest>) return std::nullopt;
    return 0s;
  }

  // Updates `request.id`, and repeats the attempts that are outdated.
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> send_mutation(std::shared_ptr<Connection> connection,
                                                        Request& request, TimePoint start_time,
                                                        TimePoint deadline,
                                                        CallFailures& failures) {
    MutationId& id = request.id;
    for (;; id.has_priority = true) {
      if (const std::optional<Duration> max_age = get_max_reading_age(request)) {
        const StatusOr<Duration> time =
            co_await read_manager_clock(connection, id.has_priority ? 0s : *max_age, deadline);
        LDFS_CO_RETURN_IF_ERROR(time.status());
        id.manager_time = *time;
      }
      id.timeout = deadline - runtime_.clock.now();
      id.call_age = runtime_.clock.now() - start_time;
      auto reply = co_await send_attempt(*connection, request, start_time, deadline);
      failures.has_sent_mutation |= id.request_number != 0 && connection->is_established();
      if (get_errno(reply.status()) != kOutdatedAttemptError) {
        id.is_resend |= may_have_effect(reply.status());
        co_return reply;
      }
    }
  }
  // For the result of an attempt that the call follows with another.
  static bool may_have_effect(const Status& status);
  // Reuses a reading on `connection` that is younger than `max_age`.
  Task<StatusOr<Duration>> read_manager_clock(std::shared_ptr<Connection> connection,
                                              Duration max_age, TimePoint deadline);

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
  ClockReading last_reading_;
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
