// Calls etcd over mutual TLS, through its JSON gateway or through gRPC.
#pragma once

#include <memory>
#include <nlohmann/json.hpp>
#include <string>

#include "etcd/launcher_options.h"
#include "runtime/worker_pool.h"

namespace ldfs::etcd {

using Json = nlohmann::json;

// Requests run on worker threads, over connections that are kept alive. The local member is reached
// at its listen address. Other hosts are looked up by the loop's Resolver, because libcurl counts a
// lookup towards its connect timeout, and discards a late result.
class Gateway {
 public:
  Gateway(EventLoop& loop, const LauncherOptions& options, size_t max_concurrent_requests);
  // Cancel the tasks of call() first.
  ~Gateway();

  // Sends `request` at most once to `method`, such as "kv/txn", of the member at `url`. Fails with
  // EAGAIN if the request certainly had no effect and another attempt may succeed, and with EINVAL
  // if etcd rejects its contents. After any other error the outcome is unknown.
  Task<StatusOr<Json>> call(std::string url, std::string method, Json request, Duration timeout);
  // As call(), with protobuf messages, which cost etcd about half the CPU time of JSON. `method` is
  // a gRPC method, such as "etcdserverpb.KV/Txn".
  Task<StatusOr<std::string>> call_grpc(std::string url, std::string method, std::string request,
                                        Duration timeout);

 private:
  class SessionPool;

  Task<StatusOr<std::string>> post_request(std::string url, std::string body, bool is_grpc,
                                           Duration timeout);
  Task<StatusOr<std::string>> resolve_and_post(std::string url, std::string body, bool is_grpc);
  // Returns the numeric "HOST:PORT" at which `url` is reached.
  Task<StatusOr<std::string>> resolve_url(std::string url);

  Clock& clock_;
  Resolver& resolver_;
  std::string local_address_;
  std::string listen_address_;
  std::unique_ptr<SessionPool> sessions_;
  WorkerPool workers_;
};

// The gateway omits fields with a default value, and writes 64-bit integers as strings.
const Json& get_field(const Json& object, const char* name);
uint64_t get_uint64(const Json& object, const char* name);

// Returns whether a call failed to load the TLS files, or in the TLS handshake.
bool is_handshake_error(const Status& status);

}  // namespace ldfs::etcd
