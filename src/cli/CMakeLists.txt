find_package(CLI11 REQUIRED)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(ldfs_cli ${sources})
set_target_properties(ldfs_cli PROPERTIES OUTPUT_NAME ldfs)
ldfs_precompile_headers(ldfs_cli)
target_link_libraries(ldfs_cli PRIVATE
  CLI11::CLI11
  ldfs_bench
  ldfs_client
  ldfs_common
  ldfs_fuse
  ldfs_manager
  ldfs_node
  ldfs_recorder
  nlohmann_json::nlohmann_json
)

# Sanitizers have their own allocators.
if(NOT LDFS_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(ldfs_cli PRIVATE PkgConfig::jemalloc)
endif()
