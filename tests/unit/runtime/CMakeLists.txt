ldfs_add_test(runtime_test ldfs_runtime)
target_link_options(runtime_test PRIVATE -Wl,--wrap=io_uring_submit)
