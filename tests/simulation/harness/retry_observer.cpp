#include "simulation/harness/retry_observer.h"

#include "common/probe.h"
#include "protocol/control_messages.h"
#include "protocol/data_messages.h"
#include "server/session.h"

namespace ldfs {
namespace {

// A shorter payload may match the content of another write.
constexpr size_t kMinPayloadSize = 8;
// The last ticket of a piece that is not delayed expires within this time of its call's start.
constexpr Duration kMaxTimelyDelay = (2 * kTicketLifetime) + 2ms;

class RetryObserver {
 public:
  explicit RetryObserver(HistoryRecorder& recorder) : recorder_(recorder) {}

  void handle_seal(const ObservedMessage& message) {
    for (const GroupEntry& entry : message.decode_body<SealRequest>().groups) {
      if (entry.members.empty()) continue;
      EpochEnd& end = epoch_ends_.try_emplace({entry.id, entry.epoch}, recorder_.take_timestamp())
                          .first->second;
      const ServerId id = entry.members.front().server;
      const std::string primary = id < map_.get_servers().size() ? map_.get_servers()[id].name : "";
      end.is_primary_asked |= primary.empty() || primary.substr(0, primary.find('.')) ==
                                                     message.flow.get_destination().get_name();
    }
  }

  void handle_map(const MapDelta& delta) {
    for (const GroupId group : map_.apply_delta(delta)) {
      recorder_.record_epoch_change();
      const auto end = epoch_ends_.extract({group, map_.get_groups()[group].epoch - 1});
      if (end.empty() || end.mapped().is_primary_asked) continue;
      failovers_[group].push_back({end.mapped().first_seal_time, recorder_.take_timestamp()});
    }
  }

  void handle_heartbeat() {
    if (std::exchange(seen_term_count_, term_count_.load()) != term_count_)
      recorder_.record_leader_change();
  }

  void handle_write(const ObservedMessage& message) {
    const StatusOr<WriteRequest> request = decode<WriteRequest>(message.body);
    if (!request.ok()) return;
    const RangeList ranges(request->range, request->range_table);
    if (!ranges.has_valid_table() || request->payload.data.size() != ranges.count_bytes()) return;
    ranges.visit_ranges([&](ByteRange range, uint64_t position) {
      if (range.size() < kMinPayloadSize) return;
      const std::string_view bytes = request->payload.data.view().substr(position, range.size());
      if (request->piece_count > 1) {
        // The ranges of its pieces have merged where they touch.
        for (const check::ContentRun& run : check::summarize_content(range.begin, bytes)) {
          const ByteRange part{range.begin, range.begin + run.length};
          if (run.length >= kMinPayloadSize) handle_range(message, *request, part, run.pattern);
          range.begin = part.end;
        }
        return;
      }
      const std::string_view prefix = bytes.substr(0, kMinPayloadSize);
      handle_range(message, *request, range,
                   check::summarize_content(range.begin, prefix).front().pattern);
    });
  }

  // A delayed piece replaces no younger call, unless that precedes its first conflict.
  void handle_write_reply(const ObservedMessage& message) {
    auto node = unanswered_pieces_.extract(std::pair(message.flow.get_id(), message.request_id));
    if (node.empty()) return;
    const bool has_conflict = message.decode_body<WriteReply>().conflict.has_value();
    const Duration now = recorder_.take_timestamp();
    for (auto& [pattern, piece] : node.mapped()) {
      if (has_conflict) {
        piece.failover_time = std::max(piece.failover_time, now);
        first_conflicts_[{pattern, piece.range.begin}] = piece;
      } else if (piece.failover_time < now) {
        recorder_.add_retried_piece(pattern, piece);
      }
    }
  }

 private:
  struct EpochEnd {
    Duration first_seal_time{};
    bool is_primary_asked = false;
  };

  // The checker takes each range of a request for a piece.
  void handle_range(const ObservedMessage& message, const WriteRequest& request, ByteRange range,
                    uint64_t pattern) {
    const Duration now = recorder_.take_timestamp();
    if (request.conflict_count != 0) {
      const auto node = first_conflicts_.extract(std::pair(pattern, range.begin));
      if (!node.empty()) recorder_.add_retried_piece(pattern, node.mapped());
      return;
    }
    const auto [first_attempt, is_first] =
        first_attempt_times_.try_emplace({pattern, range.begin}, now);
    unanswered_pieces_[{message.flow.get_reverse().get_id(), message.request_id}].push_back(
        {pattern, {range, now - clamp_duration(request.timing.elapsed) + kMaxTimelyDelay}});
    if (is_first) return;
    for (const auto [start, end] : failovers_[request.group]) {
      if (start < first_attempt->second) continue;
      hit_probe<"check.piece_retried_after_failover">();
      recorder_.add_retried_piece(pattern, {range, end});
      return;
    }
  }

  HistoryRecorder& recorder_;
  const std::atomic<uint64_t>& term_count_ = register_probe("manager.leader_elected");
  uint64_t seen_term_count_ = term_count_;
  ClusterMap map_;
  std::map<std::pair<GroupId, Epoch>, EpochEnd> epoch_ends_;
  // Each failover was committed within its interval.
  std::map<GroupId, std::vector<Interval<Duration>>> failovers_;
  // By the pattern and offset of the piece.
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, Duration> first_attempt_times_;
  // The same key. An entry is replaced if its conflict reply does not arrive.
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, check::RetriedPiece> first_conflicts_;
  // With their patterns, by the id of the reply's flow and the request id.
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>,
                      std::vector<std::pair<uint64_t, check::RetriedPiece>>>
      unanswered_pieces_;
};

}  // namespace

void observe_retries(MessageProxy& proxy, HistoryRecorder& recorder) {
  const auto observer = std::make_shared<RetryObserver>(recorder);
  proxy.add_observer({.type = MessageType::kSeal},
                     std::bind_front(&RetryObserver::handle_seal, observer));
  proxy.add_observer({.type = MessageType::kWrite},
                     std::bind_front(&RetryObserver::handle_write, observer));
  proxy.add_observer({.type = MessageType::kWrite, .is_reply = true},
                     std::bind_front(&RetryObserver::handle_write_reply, observer));
  proxy.add_observer({.type = MessageType::kHeartbeat},
                     [=](const ObservedMessage& /*message*/) { observer->handle_heartbeat(); });
  proxy.add_observer({.type = MessageType::kUpdateMap}, [=](const ObservedMessage& message) {
    observer->handle_map(message.decode_body<UpdateMapRequest>().delta);
  });
  proxy.add_observer({.type = MessageType::kRegisterServer, .is_reply = true},
                     [=](const ObservedMessage& message) {
                       observer->handle_map(message.decode_body<RegisterServerReply>().map);
                     });
}

}  // namespace ldfs
