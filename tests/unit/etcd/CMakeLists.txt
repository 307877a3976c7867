ldfs_add_test(etcd_test ldfs_node)
