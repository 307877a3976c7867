#include "client/data/shared_reads.h"

#include "common/probe.h"

namespace ldfs {

SharedReads::Leader::Leader(SharedReads& reads, InodeId inode, const RangeList& ranges)
    : reads_(reads), ranges_(ranges) {
  const Key key = make_key(inode, ranges);
  if (reads.leaders_.try_emplace(key, this).second) key_ = key;
}

SharedReads::Leader::~Leader() {
  close_request();
  for (const auto& follower : followers_) follower.set_value(std::nullopt);
}

void SharedReads::Leader::close_request() {
  if (key_) reads_.leaders_.erase(*key_);
  key_.reset();
}

void SharedReads::Leader::share_reply(ServerId server, const ReadReply& reply) const {
  for (const auto& follower : followers_) follower.set_value(Result{server, reply});
}

SharedReads::Key SharedReads::make_key(InodeId inode, const RangeList& ranges) {
  return {inode, ranges.get_bounds().begin, ranges.get_bounds().end,
          ranges.get_table().rows.checksum};
}

SharedReads::Leader* SharedReads::find_leader(InodeId inode, const RangeList& ranges) const {
  const auto found = leaders_.find(make_key(inode, ranges));
  return found != leaders_.end() && found->second->ranges_.get_table() == ranges.get_table()
             ? found->second
             : nullptr;
}

Task<std::optional<SharedReads::Result>> SharedReads::wait_for_reply(Leader& leader,
                                                                     TimePoint deadline) {
  hit_probe<"client.read_shared">();
  const Future<std::optional<Result>> result = leader.followers_.emplace_back(clock_);
  Timer timer(clock_);
  timer.start(deadline - clock_.now(), [&] { result.set_value(std::nullopt); });
  co_return co_await result;
}

}  // namespace ldfs
