pkg_check_modules(liblz4 REQUIRED IMPORTED_TARGET GLOBAL liblz4)
ldfs_add_library(ldfs_namespace ldfs_transport absl::btree absl::flat_hash_map absl::strings
                 PkgConfig::liblz4)
