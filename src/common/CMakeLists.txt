pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
ldfs_add_library(ldfs_common absl::any_invocable absl::btree absl::cleanup absl::flat_hash_map
                 absl::flat_hash_set absl::statusor absl::strings Boost::headers fmt::fmt
                 PkgConfig::isal spdlog::spdlog)
