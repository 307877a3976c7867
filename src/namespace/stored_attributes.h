#pragma once

#include "namespace/etcd_format.h"
#include "protocol/namespace_messages.h"

namespace ldfs {

// Converts between Attributes and StoredAttributes, in either direction.
template <typename To, typename From>
To convert_attributes(const From& attributes) {
  return {.layout = convert_layout(attributes.layout),
          .mode = attributes.mode & ~kPendingRemovalFlag,
          .uid = attributes.uid,
          .gid = attributes.gid,
          .access_time = attributes.access_time,
          .modification_time = attributes.modification_time,
          .change_time = attributes.change_time,
          .link_target = attributes.link_target,
          .modification_update_time = attributes.modification_update_time};
}

}  // namespace ldfs
