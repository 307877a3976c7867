#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "namespace/concurrent_reads.h"
#include "transport/acceptor.h"
#include "transport/connection_list.h"
#include "transport/reply_channel.h"

namespace ldfs {

// The requests that a frontend has executed since the leader had `generation_number`.
struct ReadBatch {
  uint64_t generation_number = 0;
  size_t read_count = 0;
  std::vector<OpenedFile> opened_files;
};

// What the frontends need of the main loop. The functions run there.
class FrontendHost {
 public:
  virtual ~FrontendHost() = default;

  virtual void dispatch_frame(const std::shared_ptr<ReplyChannel>& connection,
                              const Frame& frame) = 0;
  // Calls `on_result` with whether the replies of `batch` may be sent.
  virtual void confirm_reads(ReadBatch batch, absl::AnyInvocable<void(bool)> on_result) = 0;
};

// What the frontends of one manager share. Callbacks between the loops may outlive the manager.
struct FrontendContext {
  LoopGroup& loops;
  const NamespaceCache& cache;
  const ClusterKey cluster_key;
  const std::shared_ptr<ConnectionQuota> quota;
  // Thread-safe. See NamespaceLeader::get_generation_number().
  const std::atomic<uint64_t>& generation_number;
  FrontendHost* host;  // For the main loop only. Null once the manager is destroyed.
};

// The accepted connections of one of a manager's event loops. It authenticates them, executes the
// requests that change no value of the namespace, and passes all others to the main loop. Use it on
// its loop.
class ManagerFrontend : public std::enable_shared_from_this<ManagerFrontend> {
 public:
  ManagerFrontend(std::shared_ptr<FrontendContext> context, size_t loop_index);

  // Takes a stream of a StreamDistributor.
  void add_stream(std::unique_ptr<Stream> stream, const FrameHeader& first_header);
  void revoke_credentials(const std::vector<uint64_t>& ids) { acceptor_->revoke_credentials(ids); }
  size_t get_connection_count() const { return connections_->size(); }
  // Closes all connections. Any thread may then destroy the frontend.
  void shut_down();

 private:
  struct ExecutedRead {
    std::shared_ptr<Connection> connection;
    Frame frame;
    FrameWriter reply;
  };

  void handle_frame(const std::shared_ptr<Connection>& connection, Frame frame);
  void forward_frame(const std::shared_ptr<Connection>& connection, Frame frame);
  void request_confirmation();
  void finish_reads(uint64_t batch_number, bool is_confirmed);

  std::shared_ptr<FrontendContext> context_;
  size_t loop_index_;
  Runtime runtime_;
  std::optional<ConnectionList> connections_;
  std::optional<Acceptor> acceptor_;
  std::vector<ExecutedRead> new_reads_;
  ReadBatch new_batch_;                                              // Of `new_reads_`.
  std::map<uint64_t, std::vector<ExecutedRead>> unconfirmed_reads_;  // By batch number.
  uint64_t batch_count_ = 0;
  std::optional<DeferredCall> confirmation_request_;
};

}  // namespace ldfs
