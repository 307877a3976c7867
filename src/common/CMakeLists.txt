pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
ldfs_add_library(ldfs_common absl::any_invocable absl::btree absl::cleanup absl::flat_hash_map
                 absl::flat_hash_set absl::statusor absl::strings Boost::headers fmt::fmt
                 PkgConfig::isal spdlog::spdlog)
# Debian 12's libspdlog exports a copy of fmt's string escaping that aborts on invalid UTF-8. libfmt
# has the fix, so it must come first in the dynamic linker's search order.
target_link_options(ldfs_common INTERFACE $<TARGET_LINKER_FILE:fmt::fmt>)
