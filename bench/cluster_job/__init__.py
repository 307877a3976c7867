"""A checkpoint job on many hosts. run_cluster_job.py is its command line."""
