// Coverage probes: named counters on rare branches, with which the simulator shows that they ran.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <string>

namespace ldfs {

// Returns the counter of `name`, which is valid until the process exits.
std::atomic<uint64_t>& register_probe(const char* name) noexcept;
// Includes the probes that were never reached.
std::map<std::string, uint64_t> get_probe_counts();

template <size_t kSize>
struct ProbeName {
  // NOLINTNEXTLINE(google-explicit-constructor,modernize-avoid-c-arrays): converts a literal.
  constexpr ProbeName(const char (&literal)[kSize]) { std::copy_n(literal, kSize, text.begin()); }

  std::array<char, kSize> text{};
};

template <ProbeName kName>
inline std::atomic<uint64_t>& probe_counter = register_probe(kName.text.data());

// Usage: hit_probe<"storage.torn_tail">();
template <ProbeName kName>
void hit_probe() {
  probe_counter<kName>.fetch_add(1, std::memory_order_relaxed);
}

}  // namespace ldfs
