find_package(CLI11 REQUIRED)
add_executable(create_files create_files.cpp)
target_link_libraries(create_files PRIVATE ldfs_client ldfs_config CLI11::CLI11)
