pkg_check_modules(uring REQUIRED IMPORTED_TARGET GLOBAL liburing)
ldfs_add_library(ldfs_runtime ldfs_common Threads::Threads PkgConfig::uring)
