ldfs_add_library(ldfs_simulation ldfs_simulator ldfs_check ldfs_client ldfs_manager ldfs_server)

# It saves a fifth of a run's time. Sanitizers have their own allocators.
if(NOT LDFS_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(ldfs_simulation PUBLIC PkgConfig::jemalloc)
endif()
