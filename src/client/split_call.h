#pragma once

#include <map>
#include <utility>

#include "client/data/call_start.h"

namespace ldfs {

// A write call that arrives in several parts, which different sessions of one process may send. All
// parts count from one start. Use it on the thread of session 0, which has recorded that start.
class SplitCall {
 public:
  // `may_overlap` says that the call can write some bytes twice.
  SplitCall(CallStart start, bool may_overlap) : may_overlap_(may_overlap) {
    if (may_overlap) start.allow_overlaps();
    starts_.emplace(0, std::move(start));
  }

  // Such a call needs one session, which can tell its own pieces from those of a younger call.
  bool may_overlap() const { return may_overlap_; }

  // The result belongs to the thread of that session.
  CallStart& get_start(size_t session_index) {
    auto found = starts_.find(session_index);
    if (found == starts_.end())
      found = starts_.emplace(session_index, starts_.at(0).copy_for_other_session()).first;
    return found->second;
  }

 private:
  bool may_overlap_;
  std::map<size_t, CallStart> starts_;
};

}  // namespace ldfs
