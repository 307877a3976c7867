#include <gtest/gtest.h>

#include "common/log.h"
#include "common/status.h"

namespace ldfs {
namespace {

TEST(QuotingTest, EscapesInvalidUtf8) {
  set_log_sink(nullptr);  // Links libspdlog, whose copy of fmt aborts on this input.
  EXPECT_EQ(get_message(make_error(ENOENT, "{:?}", std::string("[\xd2"))), R"("[\xd2")");
}

}  // namespace
}  // namespace ldfs
