#include "simulation/harness/stored_namespace.h"

#include "manager/journal/system_files.h"
#include "namespace/etcd_format.h"

namespace ldfs {

NamespaceRoot read_namespace_root(SimulatedCluster& cluster) {
  const KeyValue& pair =
      cluster.get_simulator().get_database().get_entries().at(std::string(kNamespaceRootKey));
  return decode_stored_value<NamespaceRoot>(pair.key, pair.value).value();
}

std::vector<SystemFile> list_system_files(const NamespaceRoot& root) {
  std::vector<SystemFile> files;
  if (root.snapshot) files.push_back(root.snapshot->file);
  for (const JournalFile& file : root.journal_files) files.push_back(file.file);
  return files;
}

std::pair<uint64_t, uint64_t> count_file_bytes(const std::map<InodeId, uint64_t>& inode_bytes,
                                               const SystemFile& file) {
  const auto count_bytes = [&](uint32_t number) {
    const Interval<InodeId> inodes = get_system_inodes({number, number + 1});
    uint64_t total = 0;
    for (const auto& [inode, byte_count] : inode_bytes) {
      if (inode >= inodes.begin && inode < inodes.end) total += byte_count;
    }
    return total;
  };
  return {count_bytes(file.number), count_bytes(file.number + 1)};
}

}  // namespace ldfs
