#include "namespace/keys.h"

#include <array>
#include <boost/endian/conversion.hpp>

namespace ldfs {

void append_key_number(std::string& key, uint64_t number) {
  std::array<unsigned char, sizeof(number)> bytes{};
  boost::endian::store_big_u64(bytes.data(), number);
  key.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

std::string make_key(KeyKind kind, uint64_t number, std::string_view suffix) {
  std::string key(1, static_cast<char>(kind));
  append_key_number(key, number);
  key += suffix;
  return key;
}

uint64_t parse_key_number(std::string_view key) {
  if (key.size() < kInodeKeySize) return 0;
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(&key[1]));
}

KeyRange make_kind_range(KeyKind kind, uint32_t limit, std::string_view start_after) {
  const char letter = static_cast<char>(kind);
  return {start_after.empty() ? std::string(1, letter) : std::string(start_after) + '\0',
          std::string(1, static_cast<char>(letter + 1)), limit};
}

KeyRange make_inode_range(KeyKind kind, InodeId inode, uint32_t limit,
                          std::string_view start_after) {
  return {make_key(kind, inode, start_after) + '\0', make_key(kind, inode + 1), limit};
}

}  // namespace ldfs
