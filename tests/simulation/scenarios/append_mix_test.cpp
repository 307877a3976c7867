// Random sequences of appends, writes, truncates and extensions near the end of one file. Some
// callers die, and their last request arrives during a later call.

#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

constexpr char kAnyByte = '?';

enum class CallKind : uint8_t { kAppend, kWrite, kTruncate, kExtend };

struct MixedCall {
  CallKind kind{};
  uint64_t offset = 0;  // Or the new size.
  std::string bytes;
  bool has_succeeded = false;
};

// An append stores its offset in `call`.
Task<Status> run_call(ClientFile file, std::shared_ptr<MixedCall> call) {
  Client& client = file.client->get_unrecorded_client();
  switch (call->kind) {
    case CallKind::kWrite:
      co_return co_await client.write(file.handle, call->bytes, call->offset, {});
    case CallKind::kTruncate:
      co_return co_await client.truncate(file.handle, call->offset, {});
    case CallKind::kExtend:
      co_return co_await client.extend(file.handle, call->offset, {});
    case CallKind::kAppend:
      break;
  }
  const StatusOr<uint64_t> end_offset = co_await client.append(file.handle, call->bytes, {});
  if (end_offset.ok()) call->offset = *end_offset - call->bytes.size();
  co_return end_offset.status();
}

class AppendMixTest : public testing::WithParamInterface<int>, public Scenario {
 protected:
  AppendMixTest() : random_(GetParam()) {
    check_options_.reset();  // The calls are not recorded.
  }

  MixedCall draw_call(char byte, uint64_t size) {
    using enum CallKind;
    const CallKind kind = random_.draw_choice(
        {kAppend, kAppend, kAppend, kWrite, kWrite, kWrite, kTruncate, kTruncate, kExtend});
    const uint64_t offset =
        size + random_.draw_choice<uint64_t>({0, 500, random_.draw_below(kStripeSize * 5 / 4)});
    const bool may_shrink = kind == kTruncate || random_.draw_bool(0.2);
    return {kind, offset - (may_shrink ? std::min<uint64_t>(offset, 1000) : 0),
            std::string(random_.draw_between(1, kind == kAppend ? kStripeSize : 2000), byte)};
  }

  // Kills the caller before one of its requests arrives. Returns false if the call ends first.
  bool run_until_death(const ClientFile& file, const PendingResult<Status>& result) {
    using enum MessageType;
    const auto remaining_count = std::make_shared<uint64_t>(random_.draw_between(1, 4));
    std::vector<HeldMessages*> holds;
    for (const MessageType type :
         {kWrite, kAppendRecord, kStageAppend, kResize, kConfirmResize, kRaiseStripeBound}) {
      holds.push_back(&proxy_->hold_messages(
          {.type = type, .source = file.client, .predicate = [=](const ObservedMessage&) {
             return --*remaining_count == 0;
           }}));
    }
    wait_until("a request", [&] { return result->has_value() || *remaining_count == 0; });
    file.client->lose_power();
    for (HeldMessages* hold : holds) {
      if (!hold->messages.empty()) stray_requests_.push_back(hold);
    }
    run_for(50ms);
    return !result->has_value();
  }

  void release_stray_requests() {
    std::erase_if(stray_requests_, [&](HeldMessages* request) {
      if (!random_.draw_bool(0.4)) return false;
      run_for(random_.draw_duration(0s, 3ms));
      request->release_without_reset();
      return true;
    });
  }

  // A failed call may change its range, but nothing that a later call has written.
  void update_expected_bytes(const MixedCall& call) {
    if (call.kind == CallKind::kTruncate) {
      expected_.resize(std::min(expected_.size(), call.offset));
    } else if (call.kind == CallKind::kWrite ||
               (call.kind == CallKind::kAppend && call.has_succeeded)) {
      if (call.kind == CallKind::kAppend) {
        EXPECT_EQ(expected_.find_first_not_of(kAnyByte, call.offset), std::string::npos);
      }
      expected_.resize(std::max(expected_.size(), call.offset + call.bytes.size()), kAnyByte);
      expected_.replace(call.offset, call.bytes.size(), call.bytes.size(),
                        call.has_succeeded ? call.bytes.front() : kAnyByte);
    }
  }

  testing::AssertionResult has_expected_bytes(std::string_view bytes) const {
    for (size_t offset = 0; offset < expected_.size(); ++offset) {
      const char byte = offset < bytes.size() ? bytes[offset] : '\0';
      if (expected_[offset] == kAnyByte || expected_[offset] == byte) continue;
      return testing::AssertionFailure()
             << fmt::format("offset {} has {:?}, expected {:?}", offset, byte, expected_[offset]);
    }
    return testing::AssertionSuccess();
  }

  SeededRandom random_;
  std::string expected_;
  std::vector<HeldMessages*> stray_requests_;
};
INSTANTIATE_TEST_SUITE_P(, AppendMixTest, testing::Range(0, 20));

TEST_P(AppendMixTest, NoCallChangesTheBytesOfALaterOne) {
  start_cluster();
  const ClientFile reader = open_file();
  uint64_t size = 0;
  for (char byte = 'A'; byte <= 'z'; ++byte) {
    const ClientFile file = open_file();
    const auto call = std::make_shared<MixedCall>(draw_call(byte, size));
    SCOPED_TRACE(fmt::format("call {} of kind {} at offset {} with {} bytes, at size {}", byte,
                             static_cast<int>(call->kind), call->offset, call->bytes.size(), size));
    const PendingResult<Status> result = file.client->start_task(run_call(file, call));
    if (!random_.draw_bool(call->kind == CallKind::kAppend ? 0.8 : 0.3) ||
        !run_until_death(file, result)) {
      release_stray_requests();
      ASSERT_EQ(wait_for_result({.result = result}), 0);
      call->has_succeeded = true;
      file.client->kill();
    }
    update_expected_bytes(*call);
    const std::string bytes = read_range(reader, {0, 2 * kMiB}).value();
    ASSERT_TRUE(has_expected_bytes(bytes));
    size = bytes.size();
  }
}

}  // namespace
}  // namespace ldfs
