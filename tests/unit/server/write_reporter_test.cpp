#include "server/write_reporter.h"

#include <gtest/gtest.h>

#include "common/block_frame.h"
#include "simulator/simulator.h"
#include "transport/acceptor.h"

namespace ldfs {
namespace {

constexpr ClusterKey kClusterKey{.cluster_id = 7, .key = {1, 2, 3}};

// Jumps ahead before one reading, as if the thread had been preempted there.
class PausingClock final : public Clock {
 public:
  PausingClock(Clock& clock, size_t pause_index) : clock_(clock), pause_index_(pause_index) {}

  bool has_paused() const { return reading_count_ > pause_index_; }
  TimePoint now() const override {
    ++reading_count_;
    return clock_.now() + (has_paused() ? 8ms : 0ms);
  }
  std::chrono::system_clock::time_point get_wall_time() const override {
    return clock_.get_wall_time();
  }
  void post(Callback callback) override { clock_.post(std::move(callback)); }
  TimerId start_timer(Duration delay, Callback callback) override {
    return clock_.start_timer(delay, std::move(callback));
  }
  void cancel_timer(TimerId timer) override { clock_.cancel_timer(timer); }

 private:
  Clock& clock_;
  size_t pause_index_;
  mutable size_t reading_count_ = 0;
};

// A later date would let the report replace a time that `tar` has set directly after the write.
TEST(WriteReporterTest, NoPauseMakesAWriteSeemLater) {
  bool has_paused = true;
  for (size_t pause_index = 0; has_paused; ++pause_index) {
    Simulator simulator(1);
    SimulatedProcess& process = simulator.add_process("node");
    PausingClock clock(process.get_clock(), pause_index);
    const Runtime runtime{clock, process.get_runtime().network, process.get_runtime().random};
    std::optional<TimePoint> reported_time;
    std::shared_ptr<Connection> manager;
    const auto serve_frame = [&](const Frame& frame) {
      if (frame.type == MessageType::kReadManagerClock) {
        manager->send_reply(frame.request_id,
                            ReadManagerClockReply{clock.now().time_since_epoch()});
        return;
      }
      const auto report = decode<ReportWritesRequest>(frame.body).value();
      const CallTiming timing = report.timing.value_or(CallTiming{});
      reported_time = TimePoint(timing.manager_time - timing.max_age -
                                report.writes.at(0).order_age.value_or(0s));
      manager->send_reply(frame.request_id, EmptyReply{});
    };
    const auto acceptor =
        Acceptor::listen(runtime, {"node:1", kClusterKey}, [&](const auto& connection) {
          manager = connection;
          manager->set_handlers({serve_frame, [](const Status&) {}});
        });
    ServerOptions options;
    options.manager_addresses = {"node:1"};
    const Credential credential = issue_credential(kClusterKey, {.role = Role::kServer});
    WriteReporter reporter(runtime, process.get_disk(), /*disk_id=*/1, options, credential);

    reporter.add_record({.write_id = {{}, 1}, .extent = {.inode = 2, .version = {1, 1}}});
    reporter.commit_records(/*group=*/0, {1, 1});
    const TimePoint acknowledgement_time = clock.now();
    simulator.run_for(100ms);
    EXPECT_LE(reported_time.value_or(TimePoint::max()), acknowledgement_time) << pause_index;
    has_paused = clock.has_paused();
  }
}

TEST(WriteReporterTest, ReportsTheFileOfTheLastRelease) {
  struct StoredFile {
    DiskId disk_id = 1;
    uint32_t write_count = 1;
    InodeId inode = 2;
    Duration open_change_time = 3s;
    Duration wall_time = 4s;
    WriterKind writer = WriterKind::kUnprivileged;
  };
  Simulator simulator(1);
  SimulatedProcess& process = simulator.add_process("node");
  const auto file = simulator.run_task(
      process.get_disk().open_file("unreported-writes", OpenMode::kCreateIfMissing));
  ASSERT_EQ(simulator.run_task((*file)->write(0, encode_block_frame(encode(StoredFile{}), 0),
                                              Durability::kSynced)),
            OkStatus());
  std::vector<ReportedWrite> writes;
  std::shared_ptr<Connection> manager;
  const auto serve_frame = [&](const Frame& frame) {
    if (frame.type == MessageType::kReadManagerClock) {
      manager->send_reply(frame.request_id, ReadManagerClockReply{1s});
      return;
    }
    writes = decode<ReportWritesRequest>(frame.body).value().writes;
    manager->send_reply(frame.request_id, EmptyReply{});
  };
  const auto acceptor =
      Acceptor::listen(process.get_runtime(), {"node:1", kClusterKey}, [&](const auto& connection) {
        manager = connection;
        manager->set_handlers({serve_frame, [](const Status&) {}});
      });
  ServerOptions options;
  options.manager_addresses = {"node:1"};
  const Credential credential = issue_credential(kClusterKey, {.role = Role::kServer});
  WriteReporter reporter(process.get_runtime(), process.get_disk(), /*disk_id=*/1, options,
                         credential);

  simulator.run_task(reporter.load_file({}, [] { return 0; }));
  simulator.run_for(100ms);
  ASSERT_EQ(writes.size(), 1);
  EXPECT_EQ(std::tuple(writes[0].inode, writes[0].open_change_time, writes[0].restored_wall_time,
                       writes[0].writer),
            std::tuple(InodeId{2}, Duration(3s), Duration(4s), WriterKind::kUnprivileged));
}

}  // namespace
}  // namespace ldfs
