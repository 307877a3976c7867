ldfs_add_test(storage_test ldfs_storage ldfs_simulator)
target_compile_definitions(storage_test PRIVATE
                           LDFS_FORMAT_FIXTURE="${CMAKE_CURRENT_SOURCE_DIR}/format_version_1.txt")
