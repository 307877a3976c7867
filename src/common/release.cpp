#include "common/release.h"

namespace ldfs {

const Release& get_release() {
  // Never destroyed, because clients still connect from exit handlers.
  static const Release* const release = new Release{.version = LDFS_VERSION,
                                                    .min_wire_version = 6,
                                                    .max_wire_version = 6,
                                                    .max_feature_level = kBaseFeatureLevel};
  return *release;
}

Status check_feature_level(const Release& release, FeatureLevel feature_level) {
  if (feature_level <= release.max_feature_level) return OkStatus();
  return make_error(EPROTO,
                    "the cluster has feature level {}, but ldfs {} supports only levels up to {}; "
                    "install the release that `ldfs status` shows for the other nodes",
                    feature_level, release.version, release.max_feature_level);
}

}  // namespace ldfs
