#include "etcd/gateway.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <curl/curl.h>

#include <atomic>
#include <mutex>

namespace ldfs::etcd {
namespace {

// Includes the TLS handshake.
constexpr long kConnectTimeoutMs = 1000;
constexpr long kHttpOk = 200;
constexpr long kHttpBadRequest = 400;

// The errors that etcd returns before it proposes a request.
constexpr std::array kRefusals{"etcdserver: no leader", "etcdserver: not capable",
                               "etcdserver: rpc not supported for learner",
                               "etcdserver: too many requests"};

struct Transfer {
  std::string url;
  Json request;
  std::atomic<bool> is_cancelled = false;
  bool is_sent = false;
  std::string response;
};

size_t append_response(char* data, size_t, size_t size, void* context) {
  static_cast<Transfer*>(context)->response.append(data, size);
  return size;
}

// libcurl resends a request, even a POST, if a reused connection closes without a response. That
// could run a transaction twice.
int permit_first_transmission(void* context, char*, char*, int, int) {
  auto& transfer = *static_cast<Transfer*>(context);
  if (transfer.is_cancelled || transfer.is_sent) return CURL_PREREQFUNC_ABORT;
  transfer.is_sent = true;
  return CURL_PREREQFUNC_OK;
}

int abort_if_cancelled(void* context, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  return static_cast<Transfer*>(context)->is_cancelled ? 1 : 0;
}

StatusOr<Json> parse_response(const Transfer& transfer, long http_status) {
  Json response = Json::parse(transfer.response, nullptr, /*allow_exceptions=*/false);
  if (http_status == kHttpOk && response.is_object())
    return StatusOr<Json>(absl::in_place, std::move(response));
  const Json& field = get_field(response, "message");
  const std::string message = field.is_string() ? field.get<std::string>() : transfer.response;
  int error_number = http_status == kHttpBadRequest ? EINVAL : EIO;
  if (std::ranges::find(kRefusals, message) != kRefusals.end()) error_number = EAGAIN;
  return make_error(error_number, "{}: {:?}", transfer.url, message);
}

// A libcurl handle, which keeps a connection to each member that it has used.
class Session {
 public:
  explicit Session(const TlsFiles& tls_files) : handle_(curl_easy_init()) {
    LDFS_CHECK(handle_ != nullptr);
    // With "hasleader", a member without a leader refuses a request instead of queueing it.
    for (const char* header :
         {"Content-Type: application/json", "Expect:", "Grpc-Metadata-hasleader: true"}) {
      headers_ = curl_slist_append(headers_, header);
    }
    set_option(CURLOPT_HTTPHEADER, headers_);
    set_option(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    set_option(CURLOPT_NOSIGNAL, 1L);
    set_option(CURLOPT_PROXY, "");
    set_option(CURLOPT_CONNECTTIMEOUT_MS, kConnectTimeoutMs);
    set_option(CURLOPT_CAINFO, tls_files.get_authority_path().c_str());
    set_option(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
    set_option(CURLOPT_SSLCERT, tls_files.get_certificate_path().c_str());
    set_option(CURLOPT_SSLKEY, tls_files.get_key_path().c_str());
    set_option(CURLOPT_WRITEFUNCTION, append_response);
    set_option(CURLOPT_PREREQFUNCTION, permit_first_transmission);
    set_option(CURLOPT_XFERINFOFUNCTION, abort_if_cancelled);
    set_option(CURLOPT_NOPROGRESS, 0L);
  }
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() {
    curl_easy_cleanup(handle_);
    curl_slist_free_all(headers_);
  }

  StatusOr<Json> perform_transfer(Transfer& transfer) {
    const std::string body = transfer.request.dump();
    set_option(CURLOPT_URL, transfer.url.c_str());
    set_option(CURLOPT_POSTFIELDS, body.c_str());
    for (const CURLoption option : {CURLOPT_WRITEDATA, CURLOPT_PREREQDATA, CURLOPT_XFERINFODATA}) {
      set_option(option, &transfer);
    }
    if (const CURLcode code = curl_easy_perform(handle_); code != CURLE_OK) {
      return make_error(
          transfer.is_sent ? EIO : EAGAIN, "{}: {}", transfer.url,
          code == CURLE_ABORTED_BY_CALLBACK ? "connection closed" : curl_easy_strerror(code));
    }
    long http_status = 0;
    curl_easy_getinfo(handle_, CURLINFO_RESPONSE_CODE, &http_status);
    return parse_response(transfer, http_status);
  }

 private:
  void set_option(CURLoption option, auto value) {
    LDFS_CHECK(curl_easy_setopt(handle_, option, value) == CURLE_OK);
  }

  CURL* handle_;
  curl_slist* headers_ = nullptr;
};

}  // namespace

// Thread-safe.
class Gateway::SessionPool {
 public:
  explicit SessionPool(TlsFiles tls_files) : tls_files_(std::move(tls_files)) {
    LDFS_CHECK(curl_global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK);
  }

  // Takes the most recently used session, so that a light load needs few connections.
  StatusOr<Json> perform_transfer(Transfer& transfer) {
    if (transfer.is_cancelled) return make_error(ECANCELED, "cancelled");
    std::unique_lock lock(mutex_);
    if (idle_sessions_.empty()) idle_sessions_.push_back(std::make_unique<Session>(tls_files_));
    std::unique_ptr<Session> session = std::move(idle_sessions_.back());
    idle_sessions_.pop_back();
    lock.unlock();
    StatusOr<Json> response = session->perform_transfer(transfer);
    lock.lock();
    idle_sessions_.push_back(std::move(session));
    return response;
  }

 private:
  TlsFiles tls_files_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Session>> idle_sessions_;
};

Gateway::Gateway(EventLoop& loop, TlsFiles tls_files, size_t max_concurrent_requests)
    : clock_(loop.get_runtime().clock),
      sessions_(std::make_unique<SessionPool>(std::move(tls_files))),
      workers_(loop, max_concurrent_requests) {}

Gateway::~Gateway() = default;

Task<StatusOr<Json>> Gateway::call(std::string url, std::string method, Json request,
                                   Duration timeout) {
  const auto transfer = std::make_shared<Transfer>();
  transfer->url = fmt::format("{}/v3/{}", url, method);
  transfer->request = std::move(request);
  const absl::Cleanup cancel_transfer = [&] { transfer->is_cancelled = true; };
  co_return co_await run_with_timeout(
      clock_, workers_.run([this, transfer] { return sessions_->perform_transfer(*transfer); }),
      timeout, make_error(ETIMEDOUT, "{}: timed out", transfer->url));
}

const Json& get_field(const Json& object, const char* name) {
  static const Json null_value;
  const auto field = object.find(name);
  return field == object.end() ? null_value : *field;
}

uint64_t get_uint64(const Json& object, const char* name) {
  const Json& field = get_field(object, name);
  uint64_t value = 0;
  return field.is_string() && absl::SimpleAtoi(field.get<std::string>(), &value) ? value : 0;
}

}  // namespace ldfs::etcd
