ldfs_add_library(ldfs_runtime ldfs_common Threads::Threads)
