ldfs_add_library(ldfs_bench absl::random_distributions ldfs_client ldfs_config
                 nlohmann_json::nlohmann_json ${CMAKE_DL_LIBS})
