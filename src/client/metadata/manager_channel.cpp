#include "client/metadata/manager_channel.h"

#include "common/probe.h"
#include "protocol/request_outcome.h"
#include "transport/outage_delay.h"

namespace ldfs {
namespace {

constexpr size_t kChecksPerSilenceTimeout = 4;
constexpr size_t kMaxSilenceDoublings = 3;
constexpr Duration kResendDelayStep = 10ms;
constexpr Duration kMaxResendDelay = 250ms;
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

std::shared_ptr<Connection> ManagerChannel::get_connection() {
  if (!connection_ || connection_->is_closed()) {
    silence_ = {};
    connection_ =
        Connection::connect(runtime_, options_.addresses[address_index_], options_.credential,
                            session_nonce_, {[](const Frame&) {}, [](const Status&) {}});
  }
  return connection_;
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

void ManagerChannel::CallFailures::add_result(size_t address_index, const Connection& connection,
                                              const Status& status) {
  const int error_number = get_errno(status);
  refusals.erase(address_index);
  if (is_refusal(connection, status)) refusals[address_index] = last_answer = status;
  if (is_retryable(status)) last_answer = status;
  may_have_effect |= error_number != ECONNREFUSED &&
                     get_outcome(status) != RequestOutcome::kNotApplied && error_number != EACCES &&
                     error_number != EPROTONOSUPPORT;
}

Status ManagerChannel::CallFailures::convert_refusal(const Status& refusal) const {
  if (!is_credential_rejection(refusal) && get_errno(refusal) != EACCES) return refusal;
  Status status = make_status(has_sent_mutation ? EIO : EACCES, get_message(refusal));
  status.SetPayload(kRefusalPayloadKey, {});
  return status;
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
