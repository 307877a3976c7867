#pragma once

#include "etcd/member_client.h"

namespace ldfs::etcd {

// Reads all keys with a prefix from the local member, as of one etcd revision, in linear time.
//
// etcd 3.4 visits every key of a range, whatever the limit, and blocks writes meanwhile. So each
// request covers only the keys that share a prefix with the previous page.
class RangeScanner {
 public:
  struct Page {
    Transaction::Read read;
    std::vector<KeyValue> entries;  // May be empty.
  };

  RangeScanner(MemberClient& client, std::string prefix, Revision revision)
      : client_(client),
        revision_(revision),
        min_prefix_size_(prefix.size()),
        next_key_(prefix),
        prefix_(std::move(prefix)) {}

  bool is_finished() const { return prefix_.size() < min_prefix_size_; }
  Task<StatusOr<Page>> read_page();

 private:
  MemberClient& client_;
  Revision revision_;
  size_t min_prefix_size_;
  std::string next_key_;
  std::string prefix_;  // Of the keys that the next request covers.
};

}  // namespace ldfs::etcd
