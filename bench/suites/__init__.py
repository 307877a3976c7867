"""Benchmark suites. Each takes a directory on the disk to use, and yields named figures."""
