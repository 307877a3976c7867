#include "etcd/member_client.h"

namespace ldfs::etcd {
namespace {

constexpr size_t kMaxConcurrentTransactions = 32;
constexpr Duration kTransactionTimeout = 5s;
constexpr Duration kStatusTimeout = 2s;
// The first scan has no KeySamples, so one of its reads visits all keys.
constexpr Duration kRangeTimeout = 2min;
constexpr size_t kWideningFactor = 4;
constexpr Duration kRetryDelay = 20ms;
constexpr Duration kTermPollInterval = 100ms;

}  // namespace

MemberClient::MemberClient(EventLoop& loop, const LauncherOptions& options,
                           std::function<bool()> allows_single_voter)
    : clock_(loop.get_runtime().clock),
      gateway_(loop, options, kMaxConcurrentTransactions),
      status_gateway_(loop, options, 1),
      url_(options.local.get_client_url()),
      has_peers_(!options.peers.empty()),
      allows_single_voter_(std::move(allows_single_voter)) {}

Task<StatusOr<TransactionResult>> MemberClient::execute(MemberTransaction transaction) {
  if (!transaction.is_read_only() ||
      std::ranges::none_of(transaction.reads, &Transaction::Read::limit)) {
    co_return co_await execute_unchanged(std::move(transaction));
  }
  co_return co_await read_shortened(std::exchange(transaction.reads, {}), [&](Reads reads) {
    MemberTransaction attempt = transaction;
    attempt.reads = std::move(reads);
    return execute_unchanged(std::move(attempt));
  });
}

Task<StatusOr<TransactionResult>> MemberClient::read_range(Transaction::Read read,
                                                           Revision revision) {
  co_return co_await read_shortened({std::move(read)}, [&](Reads reads) {
    return send_range(std::move(reads.front()), revision);
  });
}

Task<StatusOr<TransactionResult>> MemberClient::read_shortened(
    Reads reads, absl::FunctionRef<Task<StatusOr<TransactionResult>>(Reads)> send) {
  for (std::vector<size_t> sample_counts(reads.size(), 1);;) {
    Reads attempt;
    std::vector<size_t> shortened_indexes;
    for (size_t index = 0; index < reads.size(); ++index) {
      attempt.push_back(samples_.shorten_read(reads[index], sample_counts[index]));
      if (attempt.back().end_key != reads[index].end_key) shortened_indexes.push_back(index);
    }
    StatusOr<TransactionResult> result = co_await send(std::move(attempt));
    if (!result.ok() || result->reads.empty()) co_return result;
    std::erase_if(shortened_indexes,
                  [&](size_t index) { return result->reads[index].size() >= reads[index].limit; });
    if (shortened_indexes.empty()) co_return result;
    for (const size_t index : shortened_indexes) sample_counts[index] *= kWideningFactor;
  }
}

Task<StatusOr<TransactionResult>> MemberClient::execute_unchanged(MemberTransaction transaction) {
  // A member without peers has applied every write that was acknowledged.
  transaction.allows_stale_reads |= !has_peers_;
  const std::string request = encode_transaction(transaction);
  const TimePoint deadline = clock_.now() + kTransactionTimeout;
  while (true) {
    const StatusOr<std::string> response =
        co_await send_transaction(request, transaction.is_local(), deadline - clock_.now());
    if (response.ok()) {
      auto decoded = decode_transaction_response(*response, transaction.reads.size());
      LDFS_CO_RETURN_IF_ERROR(decoded.status());
      record_term(decoded->raft_term);
      co_return std::move(decoded->result);
    }
    const int error_number = get_errno(response.status());
    if (error_number == EINVAL) co_return response.status();
    const bool can_retry = transaction.is_read_only() || error_number == EAGAIN;
    if (!can_retry || clock_.now() + kRetryDelay >= deadline) co_return response.status();
    co_await sleep_for(clock_, kRetryDelay);
  }
}

Task<StatusOr<TransactionResult>> MemberClient::send_range(Transaction::Read read,
                                                           Revision revision) {
  const StatusOr<std::string> response = co_await gateway_.call_grpc(
      url_, kRangeMethod, encode_range_request(read, revision), kRangeTimeout);
  if (!response.ok()) co_return response.status();
  co_return decode_range_response(*response);
}

Task<StatusOr<std::string>> MemberClient::send_transaction(std::string request, bool is_local,
                                                           Duration timeout) {
  const Future<StatusOr<std::string>> response(clock_);
  TaskGroup tasks;
  tasks.spawn(
      forward_result(is_local || allows_single_voter_()
                         ? gateway_.call_grpc(url_, kTransactionMethod, std::move(request), timeout)
                         : voter_guard_.send_transaction(url_, std::move(request), timeout),
                     response));
  if (has_peers_ && term_ != 0) tasks.spawn(fail_after_election(response));
  co_return co_await response;
}

// A request that a member forwarded to a failed leader is lost, and etcd takes 6 s to report that.
Task<> MemberClient::fail_after_election(Future<StatusOr<std::string>> response) {
  for (const uint64_t initial_term = term_; term_ == initial_term;) {
    co_await term_changed_.wait_for(kTermPollInterval);
    if (polls_.empty()) polls_.spawn(poll_term());
  }
  response.set_value(make_error(ETIMEDOUT, "the etcd leader changed during the transaction"));
}

Task<> MemberClient::poll_term() {
  const StatusOr<Json> status =
      co_await status_gateway_.call(url_, "maintenance/status", Json::object(), kStatusTimeout);
  if (status.ok()) record_term(get_uint64(get_field(*status, "header"), "raft_term"));
  co_await sleep_for(clock_, kTermPollInterval / 2);
}

void MemberClient::record_term(uint64_t term) {
  if (term <= term_) return;
  term_ = term;
  term_changed_.notify_all();
}

}  // namespace ldfs::etcd
