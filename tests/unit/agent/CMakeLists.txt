ldfs_add_test(agent_test ldfs_agent)
