#include "simulation/scenarios/resize_scenario.h"

namespace ldfs {
namespace {

class LostComparisonTest : public ResizeScenario {
 protected:
  LostComparisonTest() { options_.manager.replicas = 1; }
};

// N611
TEST_F(LostComparisonTest, OvertakenWriteWhoseGroupIsLostDuringItsComparisonGetsEio) {
  const auto write_header = [](ClientFile file) -> Task<Status> {
    co_return co_await file.client->get_unrecorded_client().write(file.handle, "w", 0, {kTimeout});
  };
  HeldMessages& attempt = hold_piece(writer_, 0);
  const Mutation write{.result = writer_.client->start_task(write_header(writer_))};
  wait_until_held(attempt);
  writer_.client->pause();
  run_for(2s);
  write_bytes("w", 0);
  const HeldMessages& comparison =
      proxy_->hold_messages({.type = MessageType::kWrite,
                             .predicate =
                                 [](const ObservedMessage& message) {
                                   return message.decode_body<WriteRequest>().accepts_equal_bytes;
                                 }},
                            SIZE_MAX);
  attempt.release();
  writer_.client->resume();
  wait_until_held(comparison);
  ServerNode& server = find_primary_at(0);
  server.kill();
  server.wipe_disk();
  server.start();
  EXPECT_EQ(wait_for_result(write), EIO);
}

}  // namespace
}  // namespace ldfs
