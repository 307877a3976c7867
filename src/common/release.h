// What a build of ldfs supports. See docs/internals/wire-format.md.
#pragma once

#include <cstdint>
#include <string>

namespace ldfs {

// Gates the messages, map fields and stored formats that an earlier release does not know.
using FeatureLevel = uint32_t;

// The level of release 0.5.0, and of all data of earlier releases.
inline constexpr FeatureLevel kBaseFeatureLevel = 1;

struct Release {
  std::string version;  // As in `ldfs --version`.
  uint16_t min_wire_version = 0;
  uint16_t max_wire_version = 0;
  FeatureLevel max_feature_level = kBaseFeatureLevel;
};

// Returns the release of this build.
const Release& get_release();

}  // namespace ldfs
