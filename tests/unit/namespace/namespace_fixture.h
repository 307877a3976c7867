#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>

#include "client/metadata/namespace_client.h"
#include "namespace/namespace_service.h"
#include "namespace/records.h"
#include "simulator/simulator.h"
#include "transport/acceptor.h"
#include "unit/namespace/test_store.h"

namespace ldfs {

inline constexpr ClusterKey kClusterKey{.cluster_id = 7, .key = {1, 2, 3}};
inline constexpr uint32_t kGroupCount = 16;
inline constexpr uint32_t kOwnerId = 1000;  // The uid and gid of the default client.

// A process that serves only the namespace. It acts as the leader until a test changes that.
struct TestManager {
  TestManager(Simulator& simulator, TestJournal& journal, const std::string& name,
              NamespaceHooks hooks, const NamespaceOptions& options)
      : process(simulator.add_process(name)),
        store(simulator.get_database(), process.get_clock()),
        names(process.get_clock(), journal, store),
        service(process.get_runtime(), names, kClusterKey, std::move(hooks), options),
        acceptor(*Acceptor::listen(process.get_runtime(), {name + ":1", kClusterKey},
                                   std::bind_front(&TestManager::add_connection, this))) {
    service.take_lead();
  }

  void add_connection(const std::shared_ptr<Connection>& connection) {
    connection->set_handlers({[this, index = connections.size()](const Frame& frame) {
                                service.handle_frame(
                                    std::make_shared<ReplyChannel>(connections[index]), frame);
                              },
                              [](const Status&) {}});
    connections.push_back(connection);
  }

  // Applies `fault` to the next transaction that writes.
  void inject_commit_fault(TransactionFault fault) {
    store.set_fault_selector([fault](const Transaction& transaction) mutable {
      return transaction.puts.empty() ? TransactionFault::kNone
                                      : std::exchange(fault, TransactionFault::kNone);
    });
  }

  SimulatedProcess& process;
  SimulatedKeyValueStore store;
  TestStore names;
  NamespaceService service;
  std::vector<std::shared_ptr<Connection>> connections;
  std::unique_ptr<Acceptor> acceptor;
};

// Three managers, and a client with a node credential. Helpers that return an int return an errno.
class NamespaceTest : public testing::Test {
 protected:
  static constexpr size_t kManagerCount = 3;

  explicit NamespaceTest(uint64_t seed = 1, const NamespaceOptions& options = {})
      : simulator_(seed) {
    for (size_t index = 0; index < kManagerCount; ++index) {
      managers_.emplace_back(simulator_, journal_, fmt::format("manager-{}", index),
                             NamespaceHooks{[] { return kGroupCount; },
                                            std::bind_front(&NamespaceTest::record_unlinks, this)},
                             options);
    }
  }

  NamespaceClient& add_client(size_t first_manager = 0, Role role = Role::kNode,
                              uint32_t uid = kOwnerId) {
    ManagerChannelOptions options{
        .credential = issue_credential(kClusterKey, {.role = role, .uid = uid, .gids = {uid}})};
    for (size_t index = first_manager; index < first_manager + kManagerCount; ++index) {
      options.addresses.push_back(fmt::format("manager-{}:1", index % kManagerCount));
    }
    return clients_.emplace_back(client_process_.get_runtime(), std::move(options));
  }

  void record_unlinks(const std::vector<UnlinkedFile>& files) {
    for (const auto& [inode, access_time] : files) unlinked_inodes_.insert({inode, inode + 1});
  }

  template <typename T>
  T await_value(Task<StatusOr<T>> task) {
    const StatusOr<T> result = simulator_.run_task(std::move(task));
    EXPECT_TRUE(result.ok()) << result.status();
    return result.value_or(T{});
  }
  template <typename T>
  int await_errno(Task<StatusOr<T>> task) {
    return get_errno(simulator_.run_task(std::move(task)).status());
  }
  int await_errno(Task<Status> task) { return get_errno(simulator_.run_task(std::move(task))); }
  template <typename T>
  std::vector<T> await_all(std::vector<Task<T>> tasks) {
    return simulator_.run_task(wait_for_all(client_process_.get_clock(), std::move(tasks)), 1h);
  }

  static OpenParameters make_parameters(int flags, uint32_t mode = 0644) {
    return *make_open_parameters(flags, mode);
  }
  int open_file(const std::string& path, int flags, uint32_t mode = 0644) {
    return await_errno(client_.open_file(context_, {path}, make_parameters(flags, mode)));
  }
  int create_file(const std::string& path, uint32_t mode = 0644) {
    return open_file(path, O_RDWR | O_CREAT | O_EXCL, mode);
  }
  int make_directory(const std::string& path, uint32_t mode = 0755) {
    return await_errno(client_.make_directory(context_, {path}, mode));
  }
  int make_link(const std::string& path, const std::string& link_target) {
    return await_errno(client_.make_symbolic_link(context_, {path}, link_target));
  }
  int unlink_file(const std::string& path) {
    return await_errno(client_.unlink_file(context_, {path}));
  }
  int remove_directory(const std::string& path) {
    return await_errno(client_.remove_directory(context_, {path}));
  }
  int rename_entry(const std::string& source, const std::string& target, bool replaces = true) {
    return await_errno(client_.rename_entry(context_, {source}, {target}, replaces));
  }
  int set_attributes(const std::string& path, const AttributeChanges& changes) {
    return await_errno(client_.set_attributes(context_, {path}, changes));
  }
  int look_up(const std::string& path) { return await_errno(client_.look_up(context_, {path})); }
  Attributes get_attributes(const std::string& path) {
    return await_value(client_.look_up(context_, {path})).attributes;
  }
  InodeId get_inode(const std::string& path) { return get_attributes(path).layout.inode; }

  size_t count_keys(KeyKind kind) {
    return std::ranges::count(journal_.get_keys(), static_cast<char>(kind),
                              [](const auto& entry) { return entry.first.front(); });
  }

  Simulator simulator_;
  SimulatedProcess& client_process_ = simulator_.add_process("client");
  TestJournal journal_{simulator_.get_database(), client_process_.get_clock()};
  InodeSet unlinked_inodes_;
  std::deque<TestManager> managers_;
  std::deque<NamespaceClient> clients_;
  NamespaceClient& client_ = add_client();
  CallContext context_;
};

}  // namespace ldfs
