// Receives the data of a reply into the caller's memory. See docs/internals/wire-format.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <span>

#include "runtime/network.h"
#include "transport/frame.h"

namespace ldfs {

// A reply, and the bytes that precede it in a frame of MessageType::kReplyData.
template <typename Reply>
struct ReplyWithData {
  Reply reply;
  std::vector<Payload> data;  // Concatenated. If it is empty, only `reply` is sent.
};

// The memory for one call's frame of MessageType::kReplyData.
class ReplyDestination {
 public:
  using Spans = absl::InlinedVector<std::span<char>, 2>;

  // Each of `spans` is not empty, and stays valid until revoke_memory().
  explicit ReplyDestination(Spans spans) : spans_(std::move(spans)) {}

  // Returns the size of the frame's body, if all of it has arrived and matches its checksum.
  std::optional<size_t> find_verified_size() const;
  // After it returns, the memory is not accessed.
  void revoke_memory();

 private:
  friend class FrameReader;

  struct ReadResult {
    size_t data_size = 0;
    size_t lookahead_size = 0;
    bool is_short = false;
  };

  // Returns false if the body does not fit, or if it is the call's second one.
  bool start_frame(const FrameHeader& header);
  // Takes the next bytes of the body.
  void copy_bytes(std::string_view bytes);
  // Reads the next bytes of the body, and into `lookahead` those that follow it. Returns nothing
  // after revoke_memory().
  std::optional<StatusOr<ReadResult>> read_bytes(Stream& stream, std::span<char> lookahead);
  // Adds the next `size` bytes of the memory to the checksum.
  void consume_bytes(size_t size);

  Spans spans_;
  size_t span_index_ = 0;  // The spans from this one on hold the unfilled memory.
  std::optional<FrameHeader> header_;
  size_t received_size_ = 0;
  uint32_t checksum_ = 0;
  bool is_revoked_ = false;
};

// The destinations of one connection's unanswered calls.
class ReplyDestinationTable {
 public:
  void add_destination(uint32_t request_id, std::shared_ptr<ReplyDestination> destination);
  void remove_destination(uint32_t request_id);
  // Returns null for an unknown `request_id`.
  std::shared_ptr<ReplyDestination> find_destination(uint32_t request_id) const;
  bool empty() const;

 private:
  absl::flat_hash_map<uint32_t, std::shared_ptr<ReplyDestination>> destinations_;
};

}  // namespace ldfs
