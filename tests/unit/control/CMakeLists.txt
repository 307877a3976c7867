ldfs_add_test(control_test ldfs_manager)
target_sources(control_test PRIVATE queueing_model.cpp)
