find_package(CLI11 REQUIRED)
add_executable(traffic_model message_loop.cpp traffic_model.cpp)
target_link_libraries(traffic_model PRIVATE ldfs_common CLI11::CLI11 Threads::Threads)
add_dependencies(product traffic_model)
