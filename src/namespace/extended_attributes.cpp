#include "namespace/extended_attributes.h"

#include <vector>

#include "namespace/entries.h"
#include "namespace/permissions.h"
#include "protocol/acl.h"

namespace ldfs {
namespace {

constexpr size_t kAttributeOverhead = 32;

uint64_t compute_attribute_size(const std::string& name, const std::string& value) {
  return kAttributeOverhead + name.size() + value.size();
}

uint64_t compute_acl_size(const Attributes& attributes) {
  return attributes.access_acl.size() + attributes.default_acl.size();
}

Status make_absent_error(const std::string& name) {
  return make_error(ENODATA, "no extended attribute is named {:?}", name);
}

StatusOr<std::vector<KeyValue>> read_all_attributes(const NamespaceView& view,
                                                    const InodeRecord& record) {
  if (record.extended_attribute_bytes == 0) return std::vector<KeyValue>();
  return view.read_range(make_inode_range(KeyKind::kExtendedAttribute,
                                          record.attributes.layout.inode,
                                          kMaxExtendedAttributeBytes / kAttributeOverhead));
}

Status replace_counted_bytes(NamespaceView& view, uint64_t old_size, uint64_t new_size) {
  StatusOr<NamespaceCounters> counters = read_counters(view);
  LDFS_RETURN_IF_ERROR(counters.status());
  counters->byte_count += new_size - std::min(counters->byte_count, old_size);
  write_counters(view, *counters);
  return OkStatus();
}

Status replace_attribute_bytes(NamespaceView& view, uint64_t old_size, uint64_t new_size,
                               InodeRecord& record) {
  if (old_size == new_size) return OkStatus();
  record.extended_attribute_bytes += new_size - old_size;
  if (record.extended_attribute_bytes > kMaxExtendedAttributeBytes) {
    return make_error(ENOSPC, "the extended attributes would have {} bytes; the limit is {}",
                      record.extended_attribute_bytes, kMaxExtendedAttributeBytes);
  }
  return replace_counted_bytes(view, old_size, new_size);
}

}  // namespace

Status validate_attribute_name(const std::string& name) {
  if (name.size() > kMaxNameLength) {
    return make_error(ERANGE, "the name of an extended attribute has {} bytes; the limit is {}",
                      name.size(), kMaxNameLength);
  }
  if (!name.starts_with(kUserAttributePrefix)) {
    return make_error(EOPNOTSUPP, "the extended attribute {:?} does not start with {:?}", name,
                      kUserAttributePrefix);
  }
  if (name != kUserAttributePrefix && name.find('\0') == std::string::npos) return OkStatus();
  return make_error(EINVAL, "{:?} is not a name for an extended attribute", name);
}

StatusOr<std::string> read_extended_attribute(const NamespaceView& view, InodeId inode,
                                              const std::string& name) {
  auto stored = view.read_key(make_key(KeyKind::kExtendedAttribute, inode, name));
  LDFS_RETURN_IF_ERROR(stored.status());
  if (stored->revision == 0) return make_absent_error(name);
  return std::move(stored->value);
}

StatusOr<std::string> list_extended_attributes(const NamespaceView& view,
                                               const InodeRecord& record) {
  const auto pairs = read_all_attributes(view, record);
  LDFS_RETURN_IF_ERROR(pairs.status());
  std::string names;
  if (!record.attributes.access_acl.empty()) names += std::string(kAccessAclName) + '\0';
  if (!record.attributes.default_acl.empty()) names += std::string(kDefaultAclName) + '\0';
  for (const KeyValue& pair : *pairs) names += pair.key.substr(kInodeKeySize) + '\0';
  return names;
}

Status change_extended_attribute(NamespaceView& view, const SetExtendedAttributeRequest& request,
                                 InodeRecord& record) {
  const std::string& name = request.name;
  std::string key = make_key(KeyKind::kExtendedAttribute, record.attributes.layout.inode, name);
  const StatusOr<VersionedValue> stored = view.read_key(key);
  LDFS_RETURN_IF_ERROR(stored.status());
  const bool exists = stored->revision != 0;
  if (!exists && (request.must_exist || !request.value)) return make_absent_error(name);
  if (exists && request.must_not_exist) {
    return make_error(EEXIST, "the extended attribute {:?} already exists", name);
  }
  const uint64_t old_size = exists ? compute_attribute_size(name, stored->value) : 0;
  const uint64_t new_size = request.value ? compute_attribute_size(name, *request.value) : 0;
  if (request.value) {
    view.put_key(std::move(key), *request.value);
  } else {
    view.remove_key(std::move(key));
  }
  return replace_attribute_bytes(view, old_size, new_size, record);
}

StatusOr<std::string> read_acl(const Attributes& attributes, const std::string& name) {
  if (attributes.is_symbolic_link()) return make_error(EOPNOTSUPP, "a symbolic link has no ACL");
  const bool is_default = name == kDefaultAclName;
  if ((is_default ? attributes.default_acl : attributes.access_acl).empty())
    return make_absent_error(name);
  return is_default ? attributes.default_acl : encode_acl(compute_access_acl(attributes));
}

Status change_acl(NamespaceView& view, const User& user, const SetExtendedAttributeRequest& request,
                  InodeRecord& record) {
  const uint64_t old_size = compute_acl_size(record.attributes);
  LDFS_RETURN_IF_ERROR(
      apply_acl_change(user, request.name, request.value.value_or(""), record.attributes));
  return replace_attribute_bytes(view, old_size, compute_acl_size(record.attributes), record);
}

Status count_inherited_acls(NamespaceView& view, InodeRecord& record) {
  return replace_attribute_bytes(view, 0, compute_acl_size(record.attributes), record);
}

Status remove_inode_record(NamespaceView& view, const InodeRecord& record) {
  const auto pairs = read_all_attributes(view, record);
  LDFS_RETURN_IF_ERROR(pairs.status());
  for (const KeyValue& pair : *pairs) view.remove_key(pair.key);
  view.remove_key(make_key(KeyKind::kInode, record.attributes.layout.inode));
  if (record.extended_attribute_bytes == 0) return OkStatus();
  return replace_counted_bytes(view, record.extended_attribute_bytes, 0);
}

}  // namespace ldfs
