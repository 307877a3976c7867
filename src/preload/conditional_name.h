// A name that resolves like another one in the same directory of a mount, but only to one inode. So
// its unlink cannot remove a file that has replaced that inode. It is longer than NAME_MAX, and so
// never hides a file.
#pragma once

#include <charconv>
#include <climits>
#include <cstdint>
#include <optional>
#include <string>

namespace ldfs::preload {

struct ConditionalName {
  std::string name;
  uint64_t inode = 0;
};

// It is followed by the inode in NAME_MAX decimal digits, and then by the name.
inline constexpr std::string_view kConditionalNamePrefix = ".ldfs-inode-";

inline std::string encode_conditional_name(const ConditionalName& condition) {
  const std::string digits = std::to_string(condition.inode);
  return std::string(kConditionalNamePrefix) + std::string(NAME_MAX - digits.size(), '0') + digits +
         condition.name;
}

// Returns nothing for an ordinary name.
inline std::optional<ConditionalName> decode_conditional_name(std::string_view text) {
  constexpr size_t kNameIndex = kConditionalNamePrefix.size() + NAME_MAX;
  if (text.size() <= kNameIndex || !text.starts_with(kConditionalNamePrefix)) return std::nullopt;
  uint64_t inode = 0;
  const char* const name = &text[kNameIndex];
  if (std::from_chars(&text[kConditionalNamePrefix.size()], name, inode).ptr != name || inode == 0)
    return std::nullopt;
  return ConditionalName{std::string(text.substr(kNameIndex)), inode};
}

}  // namespace ldfs::preload
