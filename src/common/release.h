// What a build of ldfs supports. See docs/internals/wire-format.md.
#pragma once

#include <cstdint>
#include <string>

#include "common/status.h"

namespace ldfs {

// Gates the messages, map fields and stored formats that an earlier release does not know.
using FeatureLevel = uint32_t;

// The level of release 0.5.0, and of all data of earlier releases.
inline constexpr FeatureLevel kBaseFeatureLevel = 1;

// Heartbeats and registrations carry it.
struct Release {
  std::string version;  // As in `ldfs --version`.
  uint16_t min_wire_version = 0;
  uint16_t max_wire_version = 0;
  FeatureLevel max_feature_level = kBaseFeatureLevel;
};

// Returns the release of this build.
const Release& get_release();

// Fails with EPROTO, and says what to install, unless `release` supports `feature_level`.
Status check_feature_level(const Release& release, FeatureLevel feature_level);

}  // namespace ldfs
