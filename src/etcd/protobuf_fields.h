// Each function returns the first value of `field`, or the default value if `message` has none.
#pragma once

#include <protozero/pbf_reader.hpp>

namespace ldfs::etcd {

inline uint64_t get_integer(protozero::pbf_reader message, uint32_t field) {
  return message.next(field, protozero::pbf_wire_type::varint) ? message.get_uint64() : 0;
}

inline protozero::data_view get_bytes(protozero::pbf_reader message, uint32_t field) {
  return message.next(field, protozero::pbf_wire_type::length_delimited) ? message.get_view() : "";
}

}  // namespace ldfs::etcd
