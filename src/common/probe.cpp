#include "common/probe.h"

namespace ldfs {
namespace {

std::map<std::string, std::atomic<uint64_t>>& get_registry() {
  // Never destroyed: a client thread may hit a probe while its process exits.
  static auto* const registry = new std::map<std::string, std::atomic<uint64_t>>();
  return *registry;
}

}  // namespace

std::atomic<uint64_t>& register_probe(const char* name) noexcept { return get_registry()[name]; }

std::map<std::string, uint64_t> get_probe_counts() {
  return {get_registry().begin(), get_registry().end()};
}

}  // namespace ldfs
