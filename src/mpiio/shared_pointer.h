#pragma once

#include <functional>
#include <mutex>

#include "mpiio/access.h"
#include "mpiio/communicator.h"
#include "mpiio/pointer_log.h"

namespace ldfs::mpiio {

// The shared file pointer, as a position in the view.
//
// After a collective call every rank knows its value. An independent call appends its increment to
// a log file, and adds up the entries before its own. So it needs no progress from another rank.
class SharedPointer {
 public:
  SharedPointer(const Communicator& communicator, PointerLog log, int64_t position)
      : communicator_(communicator), log_(std::move(log)) {
    agreed_.position = known_.position = position;
  }

  int64_t get_position();
  // Returns the position before the increment.
  int64_t advance(int64_t length);

  // The rest are collective, and throw on all ranks if their argument throws on one.

  // Advances by get_length() on each rank, in rank order. Returns this rank's position.
  int64_t advance_in_rank_order(const std::function<int64_t()>& get_length);
  // Moves to the sum of the ranks' get_target(), plus the current position if `is_relative`.
  void seek(const std::function<int64_t()>& get_target, bool is_relative);
  // Throws if the ranks have used different logs.
  void check_log() const;
  void remove_log();

 private:
  struct Entry {
    int64_t rank;
    int64_t length;
  };

  // The sums over a set of entries.
  struct Totals {
    int64_t entry_count = 0;
    int64_t position = 0;
  };

  // Reads the entries after `known_`, up to this rank's or the end. Returns whether it met this
  // rank's.
  bool read_new_entries();
  // Adds the entries of all ranks to `agreed_`. `contribute` may set the third sum.
  Reduction synchronize(const std::function<void(Reduction&)>& contribute);

  const Communicator& communicator_;
  PointerLog log_;
  std::mutex mutex_;
  Totals agreed_;              // Up to the last collective call.
  Totals known_;               // Up to the last entry that this rank has read.
  Totals own_;                 // This rank's entries since the last collective call.
  bool is_uncertain_ = false;  // After a failure, this rank's last entry may be in the log.
};

}  // namespace ldfs::mpiio
