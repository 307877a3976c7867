#include "check/log_content.h"

#include <fmt/core.h>

#include <charconv>

namespace ldfs::check {
namespace {

constexpr size_t kTagDigitCount = 16;

ContentRun summarize_first_record(std::string_view bytes) {
  const auto size = static_cast<uint32_t>(bytes.size());
  const std::string_view header = bytes.substr(0, kMinLogRecordSize);
  if (header.find_first_not_of("0123456789abcdef") != std::string_view::npos) {
    return {size, kInvalidPattern};
  }
  if (size < kMinLogRecordSize) return {size, kIncompleteRecord};
  ContentRun record;
  std::from_chars(header.begin(), header.begin() + kTagDigitCount, record.pattern, 16);
  std::from_chars(header.begin() + kTagDigitCount, header.end(), record.length, 16);
  const uint32_t compared_size = std::min(record.length, size);
  if (compared_size < kMinLogRecordSize ||
      !bytes.substr(kMinLogRecordSize)
           .starts_with(make_log_record(record.pattern, compared_size).substr(kMinLogRecordSize))) {
    return {size, kInvalidPattern};
  }
  return size < record.length ? ContentRun{size, kIncompleteRecord} : record;
}

}  // namespace

std::string make_log_record(uint64_t tag, uint32_t length) {
  std::string record = fmt::format("{:016x}{:08x}", tag, length);
  record.resize(length);
  fill_content(tag, 0, std::span(record).subspan(kMinLogRecordSize));
  return record;
}

std::vector<ContentRun> summarize_log(std::string_view bytes) {
  std::vector<ContentRun> records;
  while (!bytes.empty()) {
    bytes.remove_prefix(records.emplace_back(summarize_first_record(bytes)).length);
  }
  return records;
}

}  // namespace ldfs::check
