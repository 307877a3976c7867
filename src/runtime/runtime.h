#pragma once

#include <cstdint>
#include <span>

#include "common/release.h"
#include "runtime/clock.h"
#include "runtime/network.h"

namespace ldfs {

// Cryptographically secure in production; derived from the seed in the simulator.
class Random {
 public:
  virtual ~Random() = default;

  virtual void fill_bytes(std::span<char> destination) = 0;

  uint64_t generate_uint64() {
    uint64_t value = 0;
    fill_bytes({reinterpret_cast<char*>(&value), sizeof(value)});
    return value;
  }
};

// The sources of nondeterminism that every process has. They outlive all of their users.
struct Runtime {
  Clock& clock;
  Network& network;
  Random& random;
  const Release& release = get_release();  // The simulator mixes releases.
};

}  // namespace ldfs
