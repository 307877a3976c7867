#include "runtime/range_cursor.h"

namespace ldfs {
namespace {

// Returns the lowest key above all keys with `prefix`.
std::string get_prefix_end(std::string_view prefix) {
  std::string key(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  key.back() = static_cast<char>(static_cast<uint8_t>(key.back()) + 1);
  return key;
}

}  // namespace

RangeCursor::RangeCursor(std::string_view prefix, uint32_t page_size, std::string_view first_suffix)
    : end_key_(get_prefix_end(prefix)),
      read_{std::string(prefix).append(first_suffix), end_key_, page_size},
      read_prefix_(prefix),
      min_prefix_size_(prefix.size()) {}

void RangeCursor::advance(const std::vector<KeyValue>& page) {
  if (page.size() < read_.limit) {
    read_.key = read_.end_key;
  } else {
    const std::string& last_key = page.back().key;
    read_.key = last_key + '\0';
    read_prefix_.assign(last_key.begin(), std::ranges::mismatch(last_key, page.front().key).in1);
    read_.end_key = get_prefix_end(read_prefix_);
    shortening_ = 1;
  }
  while (read_.key >= read_.end_key && !is_finished()) {
    const size_t size = read_prefix_.size();
    read_prefix_.resize(size - std::min(shortening_, size - min_prefix_size_));
    read_.end_key = get_prefix_end(read_prefix_);
    shortening_ *= 2;
  }
}

}  // namespace ldfs
