ldfs_add_test(fuse_test ldfs_fuse)
