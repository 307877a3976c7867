find_package(CLI11 REQUIRED)
add_executable(list_benchmark list_benchmark.cpp)
target_link_libraries(list_benchmark PRIVATE ldfs_check ldfs_preload ldfs_shared CLI11::CLI11)
