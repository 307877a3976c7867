#pragma once

#include "client/client.h"
#include "simulation/harness/history_recorder.h"
#include "simulation/harness/node.h"

namespace ldfs {

// Returns the bytes that the write `tag` stores in `range`.
std::string make_content(uint64_t tag, ByteRange range);

class ClientNode;

struct ClientFile {
  ClientNode* client = nullptr;
  FileHandle handle;
  uint64_t description = 0;  // These two are those of check::Operation.
  std::optional<Duration> open_start;

  const Capability& get_capability() const { return handle.capability; }
  const FileLayout& get_layout() const { return handle.capability.layout; }
};

// Empty until the task completes.
template <typename T>
using PendingResult = std::shared_ptr<std::optional<T>>;

// A client whose calls are recorded in the history.
class ClientNode final : public Node {
 public:
  ClientNode(Simulator& simulator, HistoryRecorder& recorder, uint32_t index,
             ClientOptions options);

  // Runs `application` now and after each restart.
  void set_application(std::function<void()> application);
  // These tasks are cancelled when the process dies.
  void spawn_task(Task<> task) { tasks_.spawn(std::move(task)); }
  template <typename T>
  PendingResult<T> start_task(Task<T> task) {
    auto result = std::make_shared<std::optional<T>>();
    spawn_task(store_result(std::move(task), result));
    return result;
  }

  NamespaceClient& get_namespace() { return client_->get_namespace(); }
  Task<StatusOr<ClientFile>> open_file(Location location, Duration timeout,
                                       OpenParameters parameters = {.can_read = true,
                                                                    .can_write = true});
  Task<StatusOr<ClientFile>> create_file(std::string path, uint32_t stripe_size, Duration timeout);
  // Opens the existing file `inode` with O_TRUNC. It is recorded as a truncate.
  Task<StatusOr<ClientFile>> open_and_truncate(Location location, InodeId inode, Duration timeout);
  // Opens for reading. ENOENT is recorded, so that the checker requires an unlink.
  Task<StatusOr<ClientFile>> open_inode(InodeId inode, Duration timeout);
  // `inode` is the file that the call removes.
  Task<Status> unlink_file(std::string path, InodeId inode, Duration timeout);
  Task<Status> replace_file(std::string source, std::string target, InodeId inode,
                            Duration timeout);

  // On return it overwrites its buffer with bytes that no write stores.
  Task<Status> write_range(ClientFile file, ByteRange range, uint64_t tag, Duration timeout,
                           bool is_bulk = false, bool has_neighbors = false);
  Task<StatusOr<std::string>> read_range(ClientFile file, ByteRange range, Duration timeout,
                                         bool is_bulk = false);
  Task<Status> truncate_file(ClientFile file, uint64_t size, Duration timeout);
  Task<Status> extend_file(ClientFile file, uint64_t size, Duration timeout);
  Task<StatusOr<uint64_t>> get_size(ClientFile file, Duration timeout);
  // From then on, reads of the file from offset 0 are recorded as reads of a log.
  Task<Status> append_record(ClientFile file, uint32_t length, Duration timeout);
  uint64_t get_last_append_end() const { return last_append_end_; }
  Task<Status> set_lock(ClientFile file, LockRequest request, Duration timeout);

  // For tests that record something other than what they call.
  Client& get_unrecorded_client() { return *client_; }
  RecordedCall record_call(InodeId inode, check::Operation operation);

 private:
  template <typename T>
  static Task<> store_result(Task<T> task, PendingResult<T> result) {
    result->emplace(co_await task);
  }

  void start_program() override;
  void destroy_program() override;
  Task<Status> run_recorded(InodeId inode, check::Operation operation, Task<Status> task);

  HistoryRecorder& recorder_;
  uint32_t index_;
  ClientOptions options_;
  std::function<void()> application_;
  uint64_t last_append_end_ = 0;
  std::optional<Client> client_;
  TaskGroup tasks_;
};

}  // namespace ldfs
