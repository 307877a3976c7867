#include "common/release.h"

namespace ldfs {

const Release& get_release() {
  // Never destroyed, because clients still connect from exit handlers.
  static const Release* const release = new Release{.version = LDFS_VERSION,
                                                    .min_wire_version = 5,
                                                    .max_wire_version = 5,
                                                    .max_feature_level = kBaseFeatureLevel};
  return *release;
}

}  // namespace ldfs
