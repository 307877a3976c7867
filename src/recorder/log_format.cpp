#include "recorder/log_format.h"

#include <absl/strings/numbers.h>

#include <boost/mp11/algorithm.hpp>

#include "common/checksum.h"
#include "common/codec.h"

namespace ldfs::check {
namespace {

struct EntryHeader {
  uint32_t length = 0;
  uint32_t checksum = 0;
};

std::optional<LogEntry> decode_entry(const Buffer& body) {
  constexpr size_t kTypeCount = std::variant_size_v<LogEntry>;
  Decoder decoder(body);
  uint8_t type = 0;
  if (!decoder.read(type) || type >= kTypeCount) return std::nullopt;
  LogEntry entry;
  const bool is_decoded = boost::mp11::mp_with_index<kTypeCount>(
      type, [&](auto index) { return decoder.read(entry.emplace<index>()); });
  if (!is_decoded) return std::nullopt;
  return entry;
}

}  // namespace

std::string encode_log_entry(const LogEntry& entry) {
  const std::string body = encode(static_cast<uint8_t>(entry.index())) +
                           std::visit([](const auto& fields) { return encode(fields); }, entry);
  return encode(EntryHeader{static_cast<uint32_t>(body.size()), compute_crc32c(body)}) + body;
}

StatusOr<std::vector<LogEntry>> decode_log(const Buffer& bytes) {
  std::vector<LogEntry> entries;
  EntryHeader header;
  for (size_t offset = 0; offset < bytes.size(); offset += sizeof(header) + header.length) {
    Decoder decoder(bytes.slice(offset, bytes.size() - offset));
    if (!decoder.read(header) || header.length > decoder.get_remaining_size()) break;
    const Buffer body = bytes.slice(offset + sizeof(header), header.length);
    std::optional<LogEntry> entry = decode_entry(body);
    if (!entry || compute_crc32c(body.view()) != header.checksum) {
      return make_error(EBADMSG, "damaged entry at byte {}", offset);
    }
    entries.push_back(*std::move(entry));
  }
  return entries;
}

std::filesystem::path get_log_path(const std::filesystem::path& directory, LogId id) {
  return directory / fmt::format("{:016x}.history", id);
}

StatusOr<std::vector<LogId>> list_logs(const std::filesystem::path& directory) {
  std::vector<LogId> ids;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    LogId id = 0;
    if (absl::SimpleHexAtoi(entry.path().stem().string(), &id) &&
        entry.path() == get_log_path(directory, id)) {
      ids.push_back(id);
    }
  }
  if (error) return make_error(error.value(), "list {:?}: {}", directory.string(), error.message());
  std::ranges::sort(ids);
  return ids;
}

}  // namespace ldfs::check
