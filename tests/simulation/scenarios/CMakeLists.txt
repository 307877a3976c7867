ldfs_add_test(scenario_test ldfs_simulation)
target_sources(scenario_test PRIVATE scenario.cpp)
