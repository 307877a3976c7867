#include "etcd/gateway.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <curl/curl.h>
#include <netdb.h>

#include <atomic>
#include <mutex>

#include "common/address.h"
#include "common/codec.h"
#include "runtime/resolver.h"

namespace ldfs::etcd {
namespace {

// Includes the TLS handshake.
constexpr long kConnectTimeoutMs = 1000;
constexpr long kHttpOk = 200;
constexpr long kHttpBadRequest = 400;
// InvalidArgument, FailedPrecondition and OutOfRange.
constexpr std::array kGrpcBadRequestCodes{"3", "9", "11"};
constexpr size_t kGrpcPrefixSize = 5;

// The errors that etcd returns before it proposes a request.
constexpr std::array kRefusals{"etcdserver: no leader", "etcdserver: not capable",
                               "etcdserver: rpc not supported for learner",
                               "etcdserver: too many requests"};

struct Transfer {
  std::string url;
  std::string numeric_address;
  std::string request;
  bool is_grpc = false;
  std::atomic<bool> is_cancelled = false;
  bool is_sent = false;
  std::string response;
};

// A compression flag and the big-endian size.
std::string make_grpc_prefix(size_t message_size) {
  return '\0' + encode(htonl(static_cast<uint32_t>(message_size)));
}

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

Status make_etcd_error(const Transfer& transfer, const std::string& message, bool is_invalid) {
  int error_number = is_invalid ? EINVAL : EIO;
  if (std::ranges::find(kRefusals, message) != kRefusals.end()) error_number = EAGAIN;
  return make_error(error_number, "{}: {:?}", transfer.url, message);
}

curl_slist* make_header_list(std::initializer_list<const char*> headers) {
  curl_slist* list = nullptr;
  for (const char* header : headers) list = curl_slist_append(list, header);
  return list;
}

std::string format_numeric_address(SocketAddress address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  LDFS_CHECK(getnameinfo(address.get(), address.size, host.data(), host.size(), port.data(),
                         port.size(), NI_NUMERICHOST | NI_NUMERICSERV) == 0);
  // A connection to "::" needs "::1", which a host can lack. etcd accepts IPv4 on that wildcard.
  const bool is_ipv6_wildcard = std::string_view(host.data()) == "::";
  return format_address(is_ipv6_wildcard ? "127.0.0.1" : host.data(), std::stoi(port.data()));
}

// A libcurl handle, which keeps a connection to each member that it has used.
class Session {
 public:
  explicit Session(const TlsFiles& tls_files) : handle_(curl_easy_init()) {
    LDFS_CHECK(handle_ != nullptr);
    set_option(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_2});
    set_option(CURLOPT_NOSIGNAL, 1L);
    set_option(CURLOPT_PROXY, "");
    set_option(CURLOPT_CONNECTTIMEOUT_MS, kConnectTimeoutMs);
    set_option(CURLOPT_CAINFO, tls_files.get_authority_path().c_str());
    set_option(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
    set_option(CURLOPT_CA_CACHE_TIMEOUT, 0L);  // The default ignores a repaired file for 24 h.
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
    curl_slist_free_all(connect_targets_);
    curl_slist_free_all(json_headers_);
    curl_slist_free_all(grpc_headers_);
  }

  StatusOr<std::string> perform_transfer(Transfer& transfer) {
    set_option(CURLOPT_HTTPHEADER, transfer.is_grpc ? grpc_headers_ : json_headers_);
    set_option(CURLOPT_URL, transfer.url.c_str());
    // The certificate is still verified against the host of the URL.
    curl_slist_free_all(connect_targets_);
    connect_targets_ = curl_slist_append(nullptr, ("::" + transfer.numeric_address).c_str());
    set_option(CURLOPT_CONNECT_TO, connect_targets_);
    set_option(CURLOPT_POSTFIELDS, transfer.request.data());
    set_option(CURLOPT_POSTFIELDSIZE, static_cast<long>(transfer.request.size()));
    for (const CURLoption option : {CURLOPT_WRITEDATA, CURLOPT_PREREQDATA, CURLOPT_XFERINFODATA}) {
      set_option(option, &transfer);
    }
    if (const CURLcode code = curl_easy_perform(handle_); code != CURLE_OK) {
      return make_error(
          transfer.is_sent ? EIO : EAGAIN, "{}: {}", transfer.url,
          code == CURLE_ABORTED_BY_CALLBACK ? "connection closed" : curl_easy_strerror(code));
    }
    LDFS_RETURN_IF_ERROR(transfer.is_grpc ? check_grpc_status(transfer)
                                          : check_http_status(transfer));
    return std::move(transfer.response);
  }

 private:
  Status check_http_status(const Transfer& transfer) const {
    long http_status = 0;
    curl_easy_getinfo(handle_, CURLINFO_RESPONSE_CODE, &http_status);
    if (http_status == kHttpOk) return OkStatus();
    const Json response = Json::parse(transfer.response, nullptr, /*allow_exceptions=*/false);
    const Json& field = get_field(response, "message");
    return make_etcd_error(transfer,
                           field.is_string() ? field.get<std::string>() : transfer.response,
                           http_status == kHttpBadRequest);
  }

  Status check_grpc_status(const Transfer& transfer) const {
    const std::string code = get_header("grpc-status");
    if (code == "0") return OkStatus();
    return make_etcd_error(transfer, get_header("grpc-message"),
                           std::ranges::count(kGrpcBadRequestCodes, code) != 0);
  }

  std::string get_header(const char* name) const {
    curl_header* header = nullptr;
    const CURLHcode code =
        curl_easy_header(handle_, name, 0, CURLH_HEADER | CURLH_TRAILER, -1, &header);
    return code == CURLHE_OK ? header->value : "";
  }

  void set_option(CURLoption option, auto value) {
    LDFS_CHECK(curl_easy_setopt(handle_, option, value) == CURLE_OK);
  }

  CURL* handle_;
  curl_slist* connect_targets_ = nullptr;
  // With "hasleader", a member without a leader refuses a request instead of queueing it.
  curl_slist* json_headers_ = make_header_list(
      {"Content-Type: application/json", "Expect:", "Grpc-Metadata-hasleader: true"});
  curl_slist* grpc_headers_ =
      make_header_list({"Content-Type: application/grpc", "TE: trailers", "hasleader: true"});
};

}  // namespace

// Thread-safe.
class Gateway::SessionPool {
 public:
  explicit SessionPool(TlsFiles tls_files) : tls_files_(std::move(tls_files)) {
    LDFS_CHECK(curl_global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK);
  }

  // Takes the most recently used session, so that a light load needs few connections.
  StatusOr<std::string> perform_transfer(Transfer& transfer) {
    if (transfer.is_cancelled) return make_error(ECANCELED, "cancelled");
    std::unique_lock lock(mutex_);
    if (idle_sessions_.empty()) idle_sessions_.push_back(std::make_unique<Session>(tls_files_));
    std::unique_ptr<Session> session = std::move(idle_sessions_.back());
    idle_sessions_.pop_back();
    lock.unlock();
    StatusOr<std::string> response = session->perform_transfer(transfer);
    // HTTP/2 keeps the connection of a cancelled transfer, which may be dead.
    if (transfer.is_cancelled) return response;
    lock.lock();
    idle_sessions_.push_back(std::move(session));
    return response;
  }

 private:
  TlsFiles tls_files_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Session>> idle_sessions_;
};

Gateway::Gateway(EventLoop& loop, const LauncherOptions& options, size_t max_concurrent_requests)
    : clock_(loop.get_runtime().clock),
      resolver_(loop.get_resolver()),
      local_address_(options.local.client_address),
      listen_address_(options.listen.client_address),
      sessions_(std::make_unique<SessionPool>(options.tls_files)),
      workers_(loop, max_concurrent_requests) {}

Gateway::~Gateway() = default;

Task<StatusOr<Json>> Gateway::call(std::string url, std::string method, Json request,
                                   Duration timeout) {
  const auto body = co_await post_request(fmt::format("{}/v3/{}", url, method), request.dump(),
                                          /*is_grpc=*/false, timeout);
  LDFS_CO_RETURN_IF_ERROR(body.status());
  Json response = Json::parse(*body, nullptr, /*allow_exceptions=*/false);
  if (!response.is_object()) co_return make_error(EIO, "{}: malformed response {:?}", url, *body);
  co_return StatusOr<Json>(absl::in_place, std::move(response));
}

Task<StatusOr<std::string>> Gateway::call_grpc(std::string url, std::string method,
                                               std::string request, Duration timeout) {
  const auto body =
      co_await post_request(fmt::format("{}/{}", url, method),
                            make_grpc_prefix(request.size()) + request, /*is_grpc=*/true, timeout);
  LDFS_CO_RETURN_IF_ERROR(body.status());
  if (!body->starts_with(make_grpc_prefix(body->size() - kGrpcPrefixSize))) {
    co_return make_error(EIO, "{}: the response is not one uncompressed gRPC message", url);
  }
  co_return body->substr(kGrpcPrefixSize);
}

Task<StatusOr<std::string>> Gateway::post_request(std::string url, std::string body, bool is_grpc,
                                                  Duration timeout) {
  co_return co_await run_with_timeout(clock_, resolve_and_post(url, std::move(body), is_grpc),
                                      timeout, make_error(ETIMEDOUT, "{}: timed out", url));
}

Task<StatusOr<std::string>> Gateway::resolve_and_post(std::string url, std::string body,
                                                      bool is_grpc) {
  StatusOr<std::string> address = co_await resolve_url(url);
  if (!address.ok()) co_return make_error(EAGAIN, "{}: {}", url, get_message(address.status()));
  const auto transfer =
      std::make_shared<Transfer>(std::move(url), *std::move(address), std::move(body), is_grpc);
  const absl::Cleanup cancel_transfer = [&] { transfer->is_cancelled = true; };
  co_return co_await workers_.run(
      [this, transfer] { return sessions_->perform_transfer(*transfer); });
}

Task<StatusOr<std::string>> Gateway::resolve_url(std::string url) {
  const std::string_view suffix = std::string_view(url).substr(url.find("//") + 2);
  const std::string address(suffix.substr(0, suffix.find('/')));
  const Future<StatusOr<SocketAddress>> result(clock_);
  resolver_.resolve(address == local_address_ ? listen_address_ : address,
                    [result](const StatusOr<SocketAddress>& value) { result.set_value(value); });
  StatusOr<SocketAddress> resolved = co_await result;
  if (!resolved.ok()) co_return resolved.status();
  co_return format_numeric_address(*resolved);
}

bool is_handshake_error(const Status& status) {
  constexpr std::array kCodes{CURLE_PEER_FAILED_VERIFICATION, CURLE_SSL_CACERT_BADFILE,
                              CURLE_SSL_CERTPROBLEM, CURLE_SSL_CONNECT_ERROR};
  return std::ranges::any_of(kCodes, [&](CURLcode code) {
    return get_message(status).ends_with(curl_easy_strerror(code));
  });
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
