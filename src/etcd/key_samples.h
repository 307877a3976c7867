#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "runtime/key_value_store.h"

namespace ldfs::etcd {

// Every few thousandth key of the last complete scan.
//
// etcd 3.4 visits every key of a range, whatever the limit, and blocks writes meanwhile: for
// seconds with millions of files. A read that ends at a sample has the same result if it reaches
// its limit.
class KeySamples {
 public:
  // `keys` are sorted.
  explicit KeySamples(std::vector<std::string> keys = {}) : keys_(std::move(keys)) {}

  // Returns `read`, shortened so that it passes at most `sample_count` samples if it has a limit.
  Transaction::Read shorten_read(Transaction::Read read, size_t sample_count) const {
    const size_t index = std::ranges::upper_bound(keys_, read.key) - keys_.begin() + sample_count;
    if (read.limit != 0 && index < keys_.size())
      read.end_key = std::min(read.end_key, keys_[index]);
    return read;
  }

 private:
  std::vector<std::string> keys_;
};

}  // namespace ldfs::etcd
