#pragma once

#include "runtime/key_value_store.h"

namespace ldfs {

// Pages through the keys with a prefix in about linear time.
//
// etcd 3.4 visits every key of a range, whatever the limit, and blocks writes meanwhile. So after a
// full page, the next read covers only the keys that share that page's common prefix, and after a
// short page it covers a shorter prefix.
class RangeCursor {
 public:
  // Starts at the key `prefix` + `first_suffix`. The first byte of `prefix` is not 0xff.
  RangeCursor(std::string_view prefix, uint32_t page_size, std::string_view first_suffix = {});

  bool is_finished() const { return read_.key >= end_key_; }
  // Its result may be short, or empty, before the end.
  const Transaction::Read& get_read() const { return read_; }
  // `page` is the result of get_read().
  void advance(const std::vector<KeyValue>& page);
  // `key` is not before the end of the last page's entries.
  void rewind_to(std::string key) { read_.key = std::move(key); }

 private:
  std::string end_key_;
  Transaction::Read read_;
  std::string read_prefix_;  // Of all keys that `read_` covers.
  size_t min_prefix_size_;
  size_t shortening_ = 1;  // Of `read_prefix_`, after the next short page.
};

}  // namespace ldfs
