ldfs_add_test(bench_test ldfs_bench)
