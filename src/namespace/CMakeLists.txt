ldfs_add_library(ldfs_namespace ldfs_transport absl::btree absl::flat_hash_map absl::strings)
