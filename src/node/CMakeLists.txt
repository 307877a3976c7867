pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
ldfs_add_library(ldfs_node ldfs_config ldfs_etcd ldfs_manager ldfs_rocks ldfs_server PkgConfig::prometheus)
