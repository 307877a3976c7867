ldfs_add_test(preload_test ldfs_common)
target_sources(preload_test PRIVATE ${PROJECT_SOURCE_DIR}/src/preload/crc32c.cpp
                                    ${PROJECT_SOURCE_DIR}/src/preload/call_plan.cpp)
