ldfs_add_library(ldfs_check ldfs_common absl::inlined_vector Threads::Threads)
