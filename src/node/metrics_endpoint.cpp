#include "node/metrics_endpoint.h"

#include <prometheus/text_serializer.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <future>
#include <list>
#include <thread>

#include "common/address.h"

namespace ldfs {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;
using CollectFunction = std::function<MetricFamilies()>;

constexpr Duration kCollectionTimeout = 2s;
constexpr Duration kConnectionTimeout = 10s;
constexpr Duration kAcceptRetryDelay = 100ms;
// A further connection replaces the oldest one.
constexpr size_t kMaxConnectionCount = 64;

// Serves one request on each connection. No connection waits for another's bytes.
class HttpEndpoint final : public MetricsEndpoint {
 public:
  // Throws boost::system::system_error if it cannot listen on `address`.
  HttpEndpoint(EventLoop& loop, const HostAndPort& address, CollectFunction collect)
      : loop_(loop),
        collect_(std::make_shared<CollectFunction>(std::move(collect))),
        acceptor_(context_, tcp::resolver(context_)
                                .resolve(address.host, std::to_string(address.port))
                                .begin()
                                ->endpoint()) {
    set_close_on_exec(acceptor_.native_handle());
    asio::co_spawn(context_, accept_connections(), asio::detached);
    thread_ = std::jthread([this] { context_.run(); });
  }

  ~HttpEndpoint() override { context_.stop(); }

 private:
  asio::awaitable<void> accept_connections() {
    std::list<std::weak_ptr<beast::tcp_stream>> streams;
    while (true) {
      beast::error_code error;
      tcp::socket socket =
          co_await acceptor_.async_accept(asio::redirect_error(asio::use_awaitable, error));
      if (error) {
        co_await asio::steady_timer(context_, kAcceptRetryDelay).async_wait(asio::use_awaitable);
        continue;
      }
      set_close_on_exec(socket.native_handle());
      streams.remove_if([](const auto& stream) { return stream.expired(); });
      if (streams.size() == kMaxConnectionCount) {
        streams.front().lock()->close();
        streams.pop_front();
      }
      const auto stream = std::make_shared<beast::tcp_stream>(std::move(socket));
      streams.push_back(stream);
      asio::co_spawn(context_, serve_request(stream), asio::detached);
    }
  }

  // Asio leaves its descriptors open in child processes, such as a manager's etcd member.
  static void set_close_on_exec(int descriptor) { fcntl(descriptor, F_SETFD, FD_CLOEXEC); }

  // An error is an exception, which ends only this coroutine.
  asio::awaitable<void> serve_request(std::shared_ptr<beast::tcp_stream> stream) {
    stream->expires_after(kConnectionTimeout);
    beast::flat_buffer buffer;
    http::request<http::empty_body> request;
    co_await http::async_read(*stream, buffer, request, asio::use_awaitable);
    http::response<http::string_body> response{http::status::not_found, request.version()};
    if (request.target().substr(0, request.target().find('?')) == "/metrics") {
      const std::optional<MetricFamilies> families = collect_on_loop();
      response.result(families ? http::status::ok : http::status::service_unavailable);
      response.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
      if (families) response.body() = prometheus::TextSerializer().Serialize(*families);
    }
    response.keep_alive(false);
    response.prepare_payload();
    co_await http::async_write(*stream, response, asio::use_awaitable);
  }

  std::optional<MetricFamilies> collect_on_loop() const {
    const auto promise = std::make_shared<std::promise<MetricFamilies>>();
    std::future<MetricFamilies> families = promise->get_future();
    loop_.submit([promise, weak_collect = std::weak_ptr(collect_)] {
      if (const auto collect = weak_collect.lock()) promise->set_value((*collect)());
    });
    if (families.wait_for(kCollectionTimeout) != std::future_status::ready) return std::nullopt;
    return families.get();
  }

  EventLoop& loop_;
  std::shared_ptr<CollectFunction> collect_;
  asio::io_context context_{1};
  tcp::acceptor acceptor_;
  std::jthread thread_;
};

}  // namespace

StatusOr<std::unique_ptr<MetricsEndpoint>> MetricsEndpoint::listen(EventLoop& loop,
                                                                   const std::string& address,
                                                                   CollectFunction collect) {
  if (address.empty()) return nullptr;
  const StatusOr<HostAndPort> host_and_port = parse_address(address);
  if (!host_and_port.ok()) return host_and_port.status();
  try {
    return std::make_unique<HttpEndpoint>(loop, *host_and_port, std::move(collect));
  } catch (const boost::system::system_error& error) {
    return make_error(EADDRINUSE, "cannot listen on metrics_address {}: {}", address,
                      error.code().message());
  }
}

}  // namespace ldfs
