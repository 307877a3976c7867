ldfs_add_library(ldfs_server ldfs_activity ldfs_client ldfs_ordering ldfs_replication
                 ldfs_storage ldfs_transport)
