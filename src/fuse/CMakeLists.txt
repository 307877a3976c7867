pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3)
ldfs_add_library(ldfs_fuse ldfs_agent ldfs_client PkgConfig::fuse3)
target_compile_definitions(ldfs_fuse PRIVATE FUSE_USE_VERSION=35 LDFS_VERSION="${PROJECT_VERSION}")
