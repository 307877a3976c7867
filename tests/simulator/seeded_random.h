#pragma once

#include <algorithm>
#include <cstring>
#include <initializer_list>
#include <iterator>
#include <string>

#include "common/hash.h"
#include "runtime/runtime.h"

namespace ldfs {

// SplitMix64. The standard distributions are avoided because their results differ between
// libraries, and a seed must reproduce everywhere.
class SeededRandom final : public Random {
 public:
  explicit SeededRandom(uint64_t seed) : state_(seed) {}

  void fill_bytes(std::span<char> destination) override {
    for (size_t offset = 0; offset < destination.size(); offset += sizeof(uint64_t)) {
      const uint64_t word = advance_state();
      std::memcpy(&destination[offset], &word, std::min(sizeof(word), destination.size() - offset));
    }
  }

  std::string draw_bytes(size_t size) {
    std::string bytes(size, '\0');
    fill_bytes(bytes);
    return bytes;
  }

  // Uniform in [0, limit).
  uint64_t draw_below(uint64_t limit) { return advance_state() % limit; }
  // Uniform in [minimum, maximum].
  uint64_t draw_between(uint64_t minimum, uint64_t maximum) {
    return minimum + draw_below(maximum - minimum + 1);
  }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_between(minimum.count(), maximum.count()));
  }
  bool draw_bool(double probability = 0.5) {
    return probability > 0 && static_cast<double>(advance_state() >> 11U) * 0x1p-53 < probability;
  }
  template <typename T>
  T draw_choice(std::initializer_list<T> choices) {
    return draw_element(choices);
  }
  template <typename Range>
  auto& draw_element(Range& elements) {
    return *std::next(std::begin(elements), draw_below(std::size(elements)));
  }

 private:
  uint64_t advance_state() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }

  uint64_t state_;
};

}  // namespace ldfs
