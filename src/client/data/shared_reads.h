#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "protocol/data_messages.h"
#include "runtime/future.h"

namespace ldfs {

// Lets identical read pieces share a request that has not been sent yet, as when all ranks of a
// node read one input file. That request follows the start of each of their calls, so its reply is
// valid for all.
class SharedReads {
  using Key = std::tuple<InodeId, uint64_t, uint64_t, uint32_t>;

 public:
  struct Result {
    ServerId server = 0;
    ReadReply reply;  // It has fragments, since a destination belongs to one caller.
  };

  // The piece that sends the request. Its destruction releases the followers without a result.
  class Leader {
   public:
    // `ranges` outlives this object.
    Leader(SharedReads& reads, InodeId inode, const RangeList& ranges);
    Leader(const Leader&) = delete;
    Leader& operator=(const Leader&) = delete;
    ~Leader();

    // Call it before the first transmission. No piece can follow afterwards.
    void close_request();
    bool has_followers() const { return !followers_.empty(); }
    void share_reply(ServerId server, const ReadReply& reply) const;

   private:
    friend class SharedReads;

    SharedReads& reads_;
    const RangeList& ranges_;
    std::optional<Key> key_;  // Set while `leaders_` has this object.
    std::vector<Future<std::optional<Result>>> followers_;
  };

  explicit SharedReads(Clock& clock) : clock_(clock) {}

  // Returns null if no piece with these ranges is unsent.
  Leader* find_leader(InodeId inode, const RangeList& ranges) const;
  // Returns nothing if `leader` fails or is cancelled, and at `deadline`.
  Task<std::optional<Result>> wait_for_reply(Leader& leader, TimePoint deadline);

 private:
  static Key make_key(InodeId inode, const RangeList& ranges);

  Clock& clock_;
  absl::flat_hash_map<Key, Leader*> leaders_;
};

}  // namespace ldfs
