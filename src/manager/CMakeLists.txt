ldfs_add_library(ldfs_manager ldfs_control ldfs_lease ldfs_namespace ldfs_replication
                 ldfs_transport)
