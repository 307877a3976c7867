#include "agent/write_stream.h"

#include <gtest/gtest.h>

#include <map>
#include <memory>

#include "runtime/event_loop.h"

namespace ldfs {
namespace {

// Each write waits for the result that the test gives it.
struct WaitingFile final : AgentFile {
  struct Write {
    Future<Status> result;
    LivenessCheck is_caller_alive;
  };

  explicit WaitingFile(Clock& loop_clock) : clock(loop_clock) {}

  Clock& clock;
  FileLayout layout;
  std::map<uint64_t, Write> writes;  // By offset.

  const FileLayout& get_layout() const override { return layout; }
  std::shared_ptr<SplitCall> record_call_start(bool /*may_overlap*/) const override {
    return nullptr;
  }
  Task<StatusOr<uint64_t>> read_list(std::span<const IoRange> /*ranges*/, IoOptions /*options*/,
                                     EarlyReply* /*early_reply*/) override {
    co_return make_error(EBADF, "write-only");
  }
  Task<Status> write_list(std::span<const IoRange> ranges, IoOptions options, SplitCall* /*call*/,
                          EarlyReply* /*early_reply*/) override {
    const Future<Status> result(clock);
    writes.emplace(ranges.front().offset, Write{result, options.is_caller_alive});
    co_return co_await result;
  }
  Task<StatusOr<uint64_t>> append(std::string_view /*data*/, LivenessCheck /*check*/) override {
    co_return make_error(EBADF, "positional only");
  }
  Task<> publish_end_offset(uint64_t /*end_offset*/) override { co_return; }
  void finish_submissions(bool /*is_write*/) override {}
};

struct WriteStreamTest : testing::Test {
  std::unique_ptr<EventLoop> loop = EventLoop::create().value();
  Clock& clock = loop->get_runtime().clock;
  WaitingFile file{clock};
  bool is_call_running = true;
  std::optional<WriteStream> stream;

  void start_stream(LivenessCheck check) {
    stream.emplace(clock, file, 10, std::move(check));
    for (const char* bytes : {"aa", "bb", "cc"})
      stream->submit_part(Buffer::copy_from(bytes), /*is_bulk=*/true);
  }

  // Returns the errno of the wait, or EAGAIN if it does not end.
  int try_wait(uint64_t offset) {
    return get_errno(loop->run_task(run_with_timeout(clock, stream->wait_until_durable(offset),
                                                     20ms, make_error(EAGAIN, "it waits"))));
  }
};

TEST_F(WriteStreamTest, LaterPartsRunOnlyWhileTheCallDoes) {
  start_stream([this] { return is_call_running; });
  file.writes.at(10).result.set_value(OkStatus());
  file.writes.at(14).result.set_value(OkStatus());
  EXPECT_EQ(try_wait(12), 0);
  EXPECT_EQ(try_wait(13), EAGAIN);
  EXPECT_TRUE(file.writes.at(12).is_caller_alive());
  is_call_running = false;
  EXPECT_FALSE(file.writes.at(12).is_caller_alive());
}

TEST_F(WriteStreamTest, RequestOfAnUnannouncedCallWaitsForAllParts) {
  start_stream(nullptr);
  file.writes.at(10).result.set_value(OkStatus());
  EXPECT_EQ(try_wait(12), EAGAIN);
}

TEST_F(WriteStreamTest, FailureStopsTheOtherPartsAndWaitsForThem) {
  start_stream([] { return true; });
  file.writes.at(10).result.set_value(OkStatus());
  file.writes.at(12).result.set_value(make_error(ENOSPC, "full"));
  EXPECT_EQ(try_wait(12), EAGAIN);
  EXPECT_FALSE(file.writes.at(14).is_caller_alive());
  file.writes.at(14).result.set_value(OkStatus());
  EXPECT_EQ(try_wait(12), ENOSPC);
  EXPECT_EQ(stream->get_durable_end(), 12U);
}

TEST_F(WriteStreamTest, ComparesARequestWithItsParts) {
  start_stream(nullptr);
  EXPECT_TRUE(stream->matches_submitted_bytes(11, "abbccxx"));
  EXPECT_FALSE(stream->matches_submitted_bytes(11, "abbcx"));
}

}  // namespace
}  // namespace ldfs
