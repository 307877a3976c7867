ldfs_add_library(ldfs_simulator ldfs_runtime absl::btree absl::flat_hash_set)
target_include_directories(ldfs_simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
