#include "namespace/links.h"

#include "namespace/entries.h"

namespace ldfs {
namespace {

// The inode is followed by the parent and the name.
std::string make_link_key(InodeId inode, const EntryName& name) {
  return make_key(KeyKind::kLink, inode, make_entry_key(name).substr(1));
}

}  // namespace

Status add_link(NamespaceView& view, const EntryName& name, InodeRecord& record) {
  if (record.first_link.name.empty()) {
    record.first_link = name;
  } else {
    ++record.attributes.extra_link_count;
    view.put_key(make_link_key(record.attributes.layout.inode, name), "");
  }
  return add_entry(view, name, record.attributes);
}

Status remove_link(NamespaceView& view, const EntryName& name, InodeRecord& record) {
  const InodeId inode = record.attributes.layout.inode;
  if (record.attributes.extra_link_count == 0) {
    record.first_link = {};
    return remove_entry(view, name, record.attributes);
  }
  --record.attributes.extra_link_count;
  if (name == record.first_link) {
    const StatusOr<std::vector<EntryName>> links = list_extra_links(view, inode, 1);
    LDFS_RETURN_IF_ERROR(links.status());
    if (links->empty()) return make_error(EIO, "the namespace lacks a link of inode {}", inode);
    record.first_link = links->front();
    view.remove_key(make_link_key(inode, record.first_link));
  } else {
    view.remove_key(make_link_key(inode, name));
  }
  return remove_entry(view, name, record.attributes);
}

Status rename_link(NamespaceView& view, const EntryName& source, const EntryName& target,
                   InodeRecord& record) {
  if (source == record.first_link) {
    record.first_link = target;
  } else {
    view.remove_key(make_link_key(record.attributes.layout.inode, source));
    view.put_key(make_link_key(record.attributes.layout.inode, target), "");
  }
  LDFS_RETURN_IF_ERROR(remove_entry(view, source, record.attributes));
  return add_entry(view, target, record.attributes);
}

StatusOr<std::vector<EntryName>> list_extra_links(const NamespaceView& view, InodeId inode,
                                                  uint32_t limit) {
  const auto pairs = view.read_range(make_inode_range(KeyKind::kLink, inode, limit));
  LDFS_RETURN_IF_ERROR(pairs.status());
  std::vector<EntryName> links;
  for (const KeyValue& pair : *pairs) {
    const std::string_view entry_key = std::string_view(pair.key).substr(sizeof(InodeId));
    links.push_back({parse_key_number(entry_key), std::string(entry_key.substr(kInodeKeySize))});
  }
  return links;
}

}  // namespace ldfs
