#include "protocol/admin_messages.h"

#include <initializer_list>

namespace ldfs {
namespace {

template <typename Enumeration>
const char* select_name(Enumeration value, std::initializer_list<const char*> names) {
  const auto index = static_cast<size_t>(value);
  return index < names.size() ? std::data(names)[index] : "unknown";
}

}  // namespace

const char* get_name(Health health) {
  return select_name(health, {"ok", "degraded", "unavailable"});
}

const char* get_name(ServerMode mode) {
  return select_name(mode, {"active", "draining", "removed"});
}

const char* get_name(ServerState state) {
  return select_name(state, {"unknown", "up", "down", "stopping", "slow", "stalled"});
}

std::vector<std::pair<const char*, uint32_t>> GroupCounts::list_by_name() const {
  return {{"moving", moving},
          {"degraded", degraded},
          {"read_only", read_only},
          {"unavailable", unavailable},
          {"lost", lost}};
}

}  // namespace ldfs
