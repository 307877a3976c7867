#include "client/metadata/manager_channel.h"

#include "common/probe.h"
#include "protocol/namespace_messages.h"
#include "protocol/request_outcome.h"
#include "transport/outage_delay.h"

namespace ldfs {
namespace {

constexpr size_t kChecksPerSilenceTimeout = 4;
constexpr size_t kMaxSilenceDoublings = 3;
constexpr Duration kResendDelayStep = 10ms;
constexpr Duration kMaxResendDelay = 250ms;
constexpr Duration kMinMoveDelay = 2s;
constexpr Duration kMaxMoveDelay = 10min;
constexpr const char* kRefusalPayloadKey = "credential_refusal";

bool is_retryable(const Status& status) { return get_outcome(status) != RequestOutcome::kFinal; }

// On an open connection, EACCES is a file's permission.
bool is_refusal(const Connection& connection, const Status& status) {
  const int error_number = get_errno(status);
  return error_number == EIO || error_number == EPROTONOSUPPORT || error_number == EKEYEXPIRED ||
         (error_number == EACCES && connection.is_closed());
}

}  // namespace

bool is_credential_refusal(const Status& status) {
  return status.GetPayload(kRefusalPayloadKey).has_value();
}

Status convert_error_after_change(const Status& status) {
  if (get_errno(status) != EACCES) return status;
  Status result = make_status(EIO, get_message(status));
  if (is_credential_refusal(status)) result.SetPayload(kRefusalPayloadKey, {});
  return result;
}

ManagerChannel::ManagerChannel(Runtime runtime, ManagerChannelOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      session_nonce_{runtime.random.generate_uint64(), runtime.random.generate_uint64()},
      silence_timer_(runtime.clock) {
  LDFS_CHECK(!options_.addresses.empty());
}

std::shared_ptr<void> ManagerChannel::start_monitoring() {
  std::shared_ptr<void> token = call_token_.lock();
  if (!token) {
    call_token_ = token = std::make_shared<bool>();
    outage_start_.reset();
  }
  if (!silence_timer_.is_pending()) schedule_silence_check();
  return token;
}

void ManagerChannel::schedule_silence_check() {
  silence_timer_.start(options_.silence_timeout / kChecksPerSilenceTimeout,
                       [this] { check_silence(); });
}

void ManagerChannel::check_silence() {
  const bool is_waiting = !call_token_.expired();
  if (is_waiting) schedule_silence_check();
  const Duration check_interval = options_.silence_timeout / kChecksPerSilenceTimeout;
  if (!is_waiting || !connection_) {
    silence_ = {};
    return;
  }
  const Duration silence =
      silence_.check_connection(*connection_, runtime_.clock.now(), check_interval);
  const size_t doubling_count =
      std::min(silent_manager_count_ / options_.addresses.size(), kMaxSilenceDoublings);
  if (silence >= check_interval * (kChecksPerSilenceTimeout << doubling_count)) {
    hit_probe<"client.silent_manager">();
    ++silent_manager_count_;
    abandon_connection(make_error(ETIMEDOUT, "no answer to keepalives"));
  }
}

void ManagerChannel::close_idle_connection() {
  if (connection_ && call_token_.expired() && move_task_.empty()) connection_->close();
}

std::shared_ptr<Connection> ManagerChannel::get_connection() {
  if (!connection_ || connection_->is_closed()) {
    silence_ = {};
    connection_ = connect_manager(address_index_);
  }
  return connection_;
}

std::shared_ptr<Connection> ManagerChannel::connect_manager(size_t address_index) {
  return Connection::connect(
      runtime_, options_.addresses[address_index], options_.credential, session_nonce_,
      {[this](const Frame& frame) { handle_leader_hint(frame); }, [](const Status&) {}});
}

void ManagerChannel::handle_leader_hint(const Frame& frame) {
  if (frame.type != LeaderHint::kType || !move_task_.empty()) return;
  const StatusOr<LeaderHint> hint = decode<LeaderHint>(frame.body);
  if (!hint.ok()) return;
  const size_t index =
      std::ranges::find(options_.addresses, hint->address) - options_.addresses.begin();
  if (index == options_.addresses.size() || index == address_index_) return;
  const TimePoint now = runtime_.clock.now();
  // A client that makes only one request would gain nothing from a second handshake.
  if (std::exchange(leader_index_, index) != index) {
    next_move_time_ = now;
    move_delay_ = kMinMoveDelay;
  } else if (now >= next_move_time_) {
    next_move_time_ = now + std::exchange(move_delay_, std::min(2 * move_delay_, kMaxMoveDelay));
    move_task_.spawn(move_to_leader(index));
  }
}

// No call waits for the leader before it has answered, so a client needs no link to it.
Task<> ManagerChannel::move_to_leader(size_t address_index) {
  std::shared_ptr<Connection> connection = connect_manager(address_index);
  const auto reply = co_await connection->call(ReadManagerClockRequest{}, options_.silence_timeout);
  if (!reply.ok() || !connection_) co_return;
  hit_probe<"client.moved_to_leader">();
  const std::shared_ptr<Connection> previous = std::exchange(connection_, std::move(connection));
  address_index_ = address_index;
  silence_ = {};
  // Each call in progress has a reference.
  const Duration check_interval = options_.silence_timeout / kChecksPerSilenceTimeout;
  for (SilenceDetector silence; previous.use_count() > 1 && !previous->is_closed();) {
    co_await sleep_for(runtime_.clock, check_interval);
    if (silence.check_connection(*previous, runtime_.clock.now(), check_interval) >=
        options_.silence_timeout) {
      previous->close();
    }
  }
}

void ManagerChannel::abandon_connection(const Status& reason) {
  last_failure_ = add_context(reason, "manager " + options_.addresses[address_index_]);
  if (!outage_start_) outage_start_ = runtime_.clock.now();
  address_index_ = (address_index_ + 1) % options_.addresses.size();
  std::exchange(connection_, nullptr)->close();
}

bool ManagerChannel::finish_attempt(const Connection& connection, const Status& status) {
  const int error_number = get_errno(status);
  // The call's own timeout says nothing about the manager; silence is detected separately.
  if (error_number == ETIMEDOUT && !connection.is_closed()) return false;
  if (status.ok() ||
      (!connection.is_closed() && !is_refusal(connection, status) && !is_retryable(status))) {
    silent_manager_count_ = 0;
    last_failure_ = OkStatus();
    outage_start_.reset();
    return true;
  }
  if (&connection == connection_.get()) abandon_connection(status);
  return false;
}

bool ManagerChannel::may_have_effect(const Status& status) {
  const int error_number = get_errno(status);
  return error_number != ECONNREFUSED && get_outcome(status) != RequestOutcome::kNotApplied &&
         error_number != EACCES && error_number != EPROTONOSUPPORT;
}

Task<StatusOr<Duration>> ManagerChannel::read_manager_clock(std::shared_ptr<Connection> connection,
                                                            Duration max_age, TimePoint deadline) {
  Clock& clock = runtime_.clock;
  if (last_reading_.connection.lock() != connection ||
      clock.now() - last_reading_.reply_time >= max_age) {
    const auto reply = co_await connection->call(ReadManagerClockRequest{}, deadline - clock.now());
    LDFS_CO_RETURN_IF_ERROR(reply.status());
    last_reading_ = {connection, reply->time, clock.now()};
  }
  co_return last_reading_.manager_time;
}

void ManagerChannel::CallFailures::add_result(size_t address_index, const Connection& connection,
                                              const Status& status) {
  refusals.erase(address_index);
  if (is_refusal(connection, status)) refusals[address_index] = last_answer = status;
  if (is_retryable(status)) last_answer = status;
}

std::optional<Status> ManagerChannel::CallFailures::find_majority_refusal(
    size_t manager_count) const {
  if (2 * refusals.size() <= manager_count) return std::nullopt;
  return refusals.begin()->second;
}

Status ManagerChannel::CallFailures::convert_refusal(const Status& refusal) const {
  if (!is_credential_rejection(refusal) && get_errno(refusal) != EACCES) return refusal;
  Status status = make_status(EACCES, get_message(refusal));
  status.SetPayload(kRefusalPayloadKey, {});
  return has_sent_mutation ? convert_error_after_change(status) : status;
}

Task<> ManagerChannel::wait_before_resend(size_t attempt_count, TimePoint deadline) const {
  if (attempt_count % options_.addresses.size() != 0) co_return;
  const auto cycle_count = static_cast<int64_t>(attempt_count / options_.addresses.size());
  const TimePoint now = runtime_.clock.now();
  const Duration resend_delay = std::max(std::min(kResendDelayStep * cycle_count, kMaxResendDelay),
                                         compute_outage_delay(now - outage_start_.value_or(now)));
  const Duration delay = std::min(resend_delay, deadline - now);
  if (delay > 0s) co_await sleep_for(runtime_.clock, delay);
}

Status ManagerChannel::make_timeout_error(Duration timeout, const Status& last_answer) const {
  const Status& cause = last_answer.ok() ? last_failure_ : last_answer;
  return make_error(ETIMEDOUT, "no manager answered within {} ms{}",
                    std::chrono::ceil<std::chrono::milliseconds>(timeout).count(),
                    cause.ok() ? "" : "; last failure: " + get_message(cause));
}

}  // namespace ldfs
