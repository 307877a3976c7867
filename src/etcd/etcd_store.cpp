#include "etcd/etcd_store.h"

#include "etcd/transaction_format.h"

namespace ldfs::etcd {
namespace {

constexpr size_t kMaxConcurrentTransactions = 32;
constexpr Duration kTransactionTimeout = 5s;
constexpr Duration kReadAttemptTimeout = 2s;
constexpr Duration kRetryDelay = 20ms;
constexpr Duration kTermPollInterval = 100ms;

}  // namespace

EtcdStore::EtcdStore(EventLoop& loop, const TlsFiles& tls_files, std::vector<std::string> urls,
                     std::function<bool()> allows_single_voter)
    : clock_(loop.get_runtime().clock),
      gateway_(loop, tls_files, kMaxConcurrentTransactions),
      status_gateway_(loop, tls_files, 1),
      urls_(std::move(urls)),
      allows_single_voter_(std::move(allows_single_voter)) {}

Task<StatusOr<TransactionResult>> EtcdStore::execute(Transaction transaction) {
  const bool is_read_only = transaction.puts.empty() && transaction.removals.empty();
  const Duration attempt_timeout =
      is_read_only && urls_.size() > 1 ? kReadAttemptTimeout : kTransactionTimeout;
  const std::string request = encode_transaction(transaction);
  const TimePoint deadline = clock_.now() + kTransactionTimeout;
  for (size_t index = preferred_index_;; index = (index + 1) % urls_.size()) {
    const StatusOr<std::string> response = co_await send_transaction(
        index, request, std::min(attempt_timeout, deadline - clock_.now()));
    if (response.ok()) {
      preferred_index_ = index;
      auto decoded = decode_transaction_response(*response, transaction.reads.size());
      LDFS_CO_RETURN_IF_ERROR(decoded.status());
      record_term(decoded->raft_term);
      co_return std::move(decoded->result);
    }
    const int error_number = get_errno(response.status());
    if (error_number == EINVAL) co_return response.status();
    if (preferred_index_ == index) preferred_index_ = (index + 1) % urls_.size();
    const bool can_retry = is_read_only || error_number == EAGAIN;
    if (!can_retry || clock_.now() + kRetryDelay >= deadline) co_return response.status();
    co_await sleep_for(clock_, kRetryDelay);
  }
}

Task<StatusOr<std::string>> EtcdStore::send_transaction(size_t url_index, std::string request,
                                                        Duration timeout) {
  const Future<StatusOr<std::string>> response(clock_);
  const std::string& url = urls_[url_index];
  TaskGroup tasks;
  tasks.spawn(
      forward_result(allows_single_voter_()
                         ? gateway_.call_grpc(url, kTransactionMethod, std::move(request), timeout)
                         : voter_guard_.send_transaction(url, std::move(request), timeout),
                     response));
  if (urls_.size() > 1 && term_ != 0) tasks.spawn(fail_after_election(response));
  co_return co_await response;
}

// A request that a member forwarded to a failed leader is lost, and etcd takes 6 s to report that.
Task<> EtcdStore::fail_after_election(Future<StatusOr<std::string>> response) {
  for (const uint64_t initial_term = term_; term_ == initial_term;) {
    co_await term_changed_.wait_for(kTermPollInterval);
    if (polls_.empty()) polls_.spawn(poll_term());
  }
  response.set_value(make_error(ETIMEDOUT, "the etcd leader changed during the transaction"));
}

Task<> EtcdStore::poll_term() {
  const StatusOr<Json> status = co_await status_gateway_.call(urls_.front(), "maintenance/status",
                                                              Json::object(), kReadAttemptTimeout);
  if (status.ok()) record_term(get_uint64(get_field(*status, "header"), "raft_term"));
  co_await sleep_for(clock_, kTermPollInterval / 2);
}

void EtcdStore::record_term(uint64_t term) {
  if (term <= term_) return;
  term_ = term;
  term_changed_.notify_all();
}

}  // namespace ldfs::etcd
