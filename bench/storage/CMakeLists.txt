find_package(CLI11 REQUIRED)
add_executable(store_benchmark store_benchmark.cpp)
target_link_libraries(store_benchmark PRIVATE ldfs_storage CLI11::CLI11 Threads::Threads)
