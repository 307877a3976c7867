#include "fuse/request_sequencer.h"

#include <gtest/gtest.h>
#include <linux/fuse.h>

#include <cstring>

namespace ldfs {
namespace {

class RequestSequencerTest : public testing::Test {
 protected:
  using Numbers = std::vector<uint64_t>;

  // Returns the numbers of the requests that have become ready. The `number` 0 is a failed read.
  Numbers finish_read(size_t reader_index, uint64_t number) {
    const fuse_in_header header{.unique = number};
    const std::string_view bytes(reinterpret_cast<const char*>(&header), sizeof(header));
    const bool has_ready_requests =
        sequencer_.finish_read(reader_index, number == 0 ? Buffer() : Buffer::copy_from(bytes));
    Numbers numbers;
    for (const Buffer& request : sequencer_.take_ready_requests()) {
      fuse_in_header ready_header{};
      std::memcpy(&ready_header, request.data(), sizeof(ready_header));
      numbers.push_back(ready_header.unique);
    }
    EXPECT_EQ(has_ready_requests, !numbers.empty());
    return numbers;
  }

  RequestSequencer sequencer_{3};
};

TEST_F(RequestSequencerTest, LoneReadIsReadyAtOnce) {
  sequencer_.start_read(0);
  EXPECT_EQ(finish_read(0, 2), Numbers{2});
}

TEST_F(RequestSequencerTest, ReadThatStartedLaterMayHaveAnEarlierRequest) {
  sequencer_.start_read(0);
  sequencer_.start_read(1);
  EXPECT_EQ(finish_read(0, 4), Numbers{});
  EXPECT_EQ(finish_read(1, 2), (Numbers{2, 4}));
}

TEST_F(RequestSequencerTest, FailedReadReleasesTheRequestsThatWaitedForIt) {
  sequencer_.start_read(0);
  sequencer_.start_read(1);
  EXPECT_EQ(finish_read(1, 2), Numbers{});
  EXPECT_EQ(finish_read(0, 0), Numbers{2});
}

TEST_F(RequestSequencerTest, ContinuousReadsDelayNoRequestForLongerThanOneRead) {
  sequencer_.start_read(0);
  sequencer_.start_read(1);
  EXPECT_EQ(finish_read(1, 4), Numbers{});
  sequencer_.start_read(1);
  EXPECT_EQ(finish_read(0, 2), (Numbers{2, 4}));
  sequencer_.start_read(0);
  EXPECT_EQ(finish_read(1, 6), Numbers{});
  sequencer_.start_read(1);
  EXPECT_EQ(finish_read(0, 8), Numbers{6});
}

}  // namespace
}  // namespace ldfs
