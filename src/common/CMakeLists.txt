pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
ldfs_add_library(ldfs_common absl::any_invocable absl::btree absl::cleanup absl::flat_hash_map
                 absl::flat_hash_set absl::statusor absl::strings absl::time Boost::headers
                 PkgConfig::isal)
set_source_files_properties(release.cpp PROPERTIES
                            COMPILE_DEFINITIONS LDFS_VERSION="${PROJECT_VERSION}")
if(LDFS_STATIC_CXX_LIBRARIES)
  target_link_libraries(ldfs_common PUBLIC fmt::fmt-header-only spdlog::spdlog_header_only)
else()
  target_link_libraries(ldfs_common PUBLIC fmt::fmt spdlog::spdlog)
  # Debian 12's libspdlog exports a copy of fmt's string escaping that aborts on invalid UTF-8.
  # libfmt has the fix, so it must come first in the dynamic linker's search order.
  target_link_options(ldfs_common INTERFACE $<TARGET_LINKER_FILE:fmt::fmt>)
endif()
