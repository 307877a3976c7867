// Updates access times as Linux's `relatime` does. No read waits for an update.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "client/metadata/manager_channel.h"
#include "protocol/namespace_messages.h"
#include "runtime/future.h"

namespace ldfs {

class AccessTimes {
  struct Update;

 public:
  // The state of one open file. The default value updates nothing, as with O_NOATIME.
  class Reader {
   public:
    Reader() = default;
    Reader(const Capability& capability, const Attributes& attributes);

   private:
    friend AccessTimes;

    std::shared_ptr<MarkAccessedRequest> request_;
    Duration next_update_time_ = Duration::max();  // Since the Unix epoch.
    std::shared_ptr<Update> update_;               // Its result has not been applied.
  };

  AccessTimes(Clock& clock, ManagerChannel& channel) : clock_(clock), channel_(channel) {}

  // Starts an update if one is due. The readers that have opened a file in the same state share it.
  void record_read(Reader& reader);
  // For a process that may exit next. Waits until the update has ended or has run for `max_age`.
  Task<> wait_for_update(Reader reader, Duration max_age);

 private:
  struct Update {
    explicit Update(Clock& clock) : start_time(clock.now()), finished(clock) {}

    TimePoint start_time;
    Condition finished;
    std::optional<StatusOr<Attributes>> result;
  };

  Task<> send_update(MarkAccessedRequest request, std::shared_ptr<Update> update);

  Clock& clock_;
  ManagerChannel& channel_;
  // By inode, and the known access time and change time. It has only recent updates.
  absl::flat_hash_map<std::tuple<InodeId, Duration::rep, Duration::rep>, std::shared_ptr<Update>>
      updates_;
  size_t running_update_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace ldfs
