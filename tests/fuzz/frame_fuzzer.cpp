// Feeds a byte stream to the frame reader in reads of varying size, and each body to the handshake.
#include <fuzzer/FuzzedDataProvider.h>

#include "common/codec.h"
#include "transport/frame_reader.h"
#include "transport/handshake.h"

namespace ldfs {
namespace {

class ZeroRandom final : public Random {
 public:
  void fill_bytes(std::span<char> destination) override { std::ranges::fill(destination, 0); }
};

// Random bytes rarely pass a checksum, so this builds frames with correct ones.
std::string generate_frame(FuzzedDataProvider& input) {
  std::string content = input.ConsumeRandomLengthString();
  if (input.ConsumeIntegral<uint8_t>() == UINT8_MAX) return content;
  if (input.ConsumeBool()) content.insert(0, input.ConsumeIntegral<uint16_t>(), 'x');
  const auto range_count = input.ConsumeIntegralInRange<uint16_t>(
      0, std::min<size_t>(content.size() / sizeof(UncheckedRange), 4));
  FrameHeader header{static_cast<uint32_t>(content.size() - range_count * sizeof(UncheckedRange)),
                     static_cast<MessageType>(input.ConsumeIntegral<uint8_t>()),
                     range_count,
                     0,
                     {},
                     compute_crc32c(content)};
  header.header_checksum = header.compute_header_checksum();
  return encode(header) + content;
}

std::vector<Frame> read_frames(std::string_view stream, size_t max_read_size) {
  FrameReader reader;
  std::vector<Frame> frames;
  while (true) {
    auto frame = reader.take_frame(60'000);
    if (!frame.ok() || (!frame->has_value() && stream.empty())) return frames;
    if (frame->has_value()) {
      frames.push_back(**std::move(frame));
      continue;
    }
    const std::span<char> destination = reader.prepare_read(max_read_size);
    LDFS_CHECK(!destination.empty());
    const size_t size =
        stream.copy(destination.data(), std::min(destination.size(), max_read_size));
    reader.commit_read(size);
    stream.remove_prefix(size);
  }
}

void check_handshake_rejects(const MessageBody& body) {
  constexpr ClusterKey kClusterKey{1, {2}};
  ZeroRandom random;
  AcceptorHandshake acceptor(kClusterKey, random);
  acceptor.answer_hello(body).IgnoreError();
  LDFS_CHECK(!acceptor.verify_proof(body).ok());
  const ConnectorHandshake connector(issue_credential(kClusterKey, {}), {}, random);
  LDFS_CHECK(!connector.answer_challenge(body).ok());
}

void run_input(FuzzedDataProvider input) {
  const auto max_read_size = input.ConsumeIntegralInRange<size_t>(1, 20'000);
  std::string stream;
  while (input.remaining_bytes() > 0 && stream.size() < 200'000) stream += generate_frame(input);
  const std::vector<Frame> frames = read_frames(stream, SIZE_MAX);
  LDFS_CHECK(std::ranges::equal(frames, read_frames(stream, max_read_size), {}, &Frame::body,
                                &Frame::body));
  if (!frames.empty()) check_handshake_rejects(frames[0].body);
}

}  // namespace
}  // namespace ldfs

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's entry point.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  ldfs::run_input({data, size});
  return 0;
}
