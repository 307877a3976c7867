ldfs_add_library(ldfs_namespace ldfs_transport absl::flat_hash_map absl::strings)
