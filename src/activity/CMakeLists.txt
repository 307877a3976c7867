ldfs_add_library(ldfs_activity ldfs_protocol absl::flat_hash_map)
