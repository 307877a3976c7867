ldfs_add_library(ldfs_capi ldfs_client Threads::Threads)

add_library(ldfs_shared SHARED $<TARGET_OBJECTS:ldfs_capi>)
target_link_libraries(ldfs_shared PRIVATE ldfs_client Threads::Threads)
# nodelete: libcrypto's thread-local destructors may run after dlclose().
target_link_options(ldfs_shared PRIVATE LINKER:-z,nodelete
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(ldfs_shared PROPERTIES OUTPUT_NAME ldfs VERSION ${PROJECT_VERSION}
                      SOVERSION ${PROJECT_VERSION_MAJOR})
