#include "capi/handles.h"

#include <pthread.h>

namespace ldfs::capi {
namespace {

constexpr size_t kMaxErrorSize = 3 * kMaxPathLength;  // It allows for two paths.
std::atomic<uint64_t> fork_count = 0;

// Returns the thread's buffer of kMaxErrorSize bytes, or null without memory. A thread_local array
// would shorten the stack of every thread, and exit handlers run after thread_local destructors.
char* get_error_buffer() {
  static pthread_key_t key;
  static const int key_result = pthread_key_create(&key, std::free);
  if (key_result != 0) return nullptr;
  if (void* const buffer = pthread_getspecific(key)) return static_cast<char*>(buffer);
  void* const buffer = std::calloc(kMaxErrorSize, 1);
  if (pthread_setspecific(key, buffer) == 0) return static_cast<char*>(buffer);
  std::free(buffer);
  return nullptr;
}

void delete_state(ClientState* state) {
  const ThreadCancellationGuard guard;
  delete state;
}

}  // namespace

uint64_t get_fork_count() {
  static const int result = pthread_atfork(nullptr, nullptr, [] { ++fork_count; });
  LDFS_CHECK(result == 0, "pthread_atfork: errno={}", result);
  return fork_count;
}

StatusOr<std::shared_ptr<ClientState>> get_state(const Handle* handle) {
  if (!handle) return make_error(EBADF, "the handle is NULL");
  if (handle->is_inherited()) {
    return make_error(EBADF, "the handle was inherited through fork(); call ldfs_connect() again");
  }
  std::shared_ptr<ClientState> state = handle->state.lock();
  if (!state) return make_error(EBADF, "the handle's client is disconnected");
  return state;
}

int report_status(const Status& status) {
  if (char* const buffer = status.ok() ? nullptr : get_error_buffer()) {
    buffer[get_message(status).copy(buffer, kMaxErrorSize - 1)] = '\0';
  }
  return -get_errno(status);
}

int report_null_argument(std::string_view parameter_names) {
  return report_status(make_error(EINVAL, "{} must not be NULL", parameter_names));
}

extern "C" {

const char* ldfs_get_last_error() {
  const char* const buffer = get_error_buffer();
  return buffer ? buffer : "";
}

int ldfs_connect(const char* config_path, ldfs_client** client) {
  if (!client) return report_null_argument("client");
  *client = nullptr;
  const ThreadCancellationGuard guard;
  const StatusOr<ClientConfig> config = load_client_config(config_path ? config_path : "");
  if (!config.ok()) return report_status(config.status());
  auto loop = EventLoop::create();
  if (!loop.ok()) return report_status(loop.status());
  const std::shared_ptr<ClientState> state(new ClientState(*std::move(loop), *config),
                                           delete_state);
  *client = new ldfs_client{{state}, state};
  return 0;
}

void ldfs_disconnect(ldfs_client* client) {
  // A child shares the parent's epoll instance, so it must not destroy the connections.
  if (client && !client->is_inherited()) delete client;
}

int ldfs_set_timeout(ldfs_client* client, uint32_t timeout_ms) {
  const auto state = get_state(client);
  if (!state.ok()) return report_status(state.status());
  if (timeout_ms == 0) return report_status(make_error(EINVAL, "timeout_ms must be positive"));
  (*state)->timeout = std::chrono::milliseconds(timeout_ms);
  return 0;
}

}  // extern "C"
}  // namespace ldfs::capi
