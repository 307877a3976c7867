#include "etcd/range_scanner.h"

namespace ldfs::etcd {
namespace {

constexpr uint32_t kPageSize = 4096;

// Returns the lowest key above all keys with `prefix`, whose first byte is not 0xff.
std::string get_prefix_end(std::string prefix) {
  prefix.resize(prefix.find_last_not_of('\xff') + 1);
  prefix.back() = static_cast<char>(static_cast<uint8_t>(prefix.back()) + 1);
  return prefix;
}

}  // namespace

Task<StatusOr<RangeScanner::Page>> RangeScanner::read_page() {
  Page page{.read = {next_key_, get_prefix_end(prefix_), kPageSize}};
  StatusOr<TransactionResult> result = co_await client_.read_range(page.read, revision_);
  if (!result.ok()) co_return result.status();
  page.entries = std::move(result->reads[0]);
  if (page.entries.size() < kPageSize) {
    next_key_ = page.read.end_key;
    prefix_.pop_back();
  } else {
    const std::string& last_key = page.entries.back().key;
    next_key_ = last_key + '\0';
    prefix_.assign(last_key.begin(), std::ranges::mismatch(last_key, page.entries.front().key).in1);
  }
  co_return page;
}

}  // namespace ldfs::etcd
