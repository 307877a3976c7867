#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <utility>

namespace ldfs {

// The numbers in a session's write ids.
class RequestNumbers {
 public:
  uint64_t get_next_number() const { return next_number_; }
  // The session has finished all requests with a lower number.
  uint64_t get_low_water_mark() const { return low_water_mark_; }

  // Returns the first of `count` numbers, which hold back the low-water mark until released.
  uint64_t reserve_numbers(size_t count) {
    first_numbers_.insert(next_number_);
    return std::exchange(next_number_, next_number_ + count);
  }

  void release_numbers(uint64_t first_number) {
    first_numbers_.erase(first_number);
    low_water_mark_ = first_numbers_.empty() ? next_number_ : *first_numbers_.begin();
  }

 private:
  uint64_t next_number_ = 1;
  uint64_t low_water_mark_ = 1;
  absl::btree_set<uint64_t> first_numbers_;  // Of the running calls.
};

}  // namespace ldfs
