ldfs_add_test(check_test ldfs_check)
