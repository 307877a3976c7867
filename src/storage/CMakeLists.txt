ldfs_add_library(ldfs_storage ldfs_runtime absl::function_ref absl::inlined_vector)
