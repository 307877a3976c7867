#include "config/cluster_key_file.h"

#include "config/config_table.h"

namespace ldfs {

StatusOr<ClusterKey> load_cluster_key(const std::string& path) {
  ClusterKey cluster_key;
  LDFS_RETURN_IF_ERROR(ConfigTable::read_file(path, [&](ConfigTable root) {
    cluster_key = {root.get_id("cluster_id"), root.get_secret("key")};
  }));
  return cluster_key;
}

std::string format_cluster_key(const ClusterKey& cluster_key) {
  return fmt::format(
      "# ldfs cluster key. It grants full access: keep it on servers and managers only.\n"
      "cluster_id = {}\nkey = {}\n",
      format_toml_id(cluster_key.cluster_id), format_toml_secret(cluster_key.key));
}

}  // namespace ldfs
