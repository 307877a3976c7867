find_package(CLI11 REQUIRED)
add_executable(roofline client_loop.cpp main.cpp server_loop.cpp socket_loop.cpp workload.cpp)
target_link_libraries(roofline PRIVATE ldfs_common CLI11::CLI11 PkgConfig::uring Threads::Threads)
add_dependencies(product roofline)
