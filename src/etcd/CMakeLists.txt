find_package(CURL REQUIRED)
ldfs_add_library(ldfs_etcd CURL::libcurl ldfs_transport nlohmann_json::nlohmann_json
                 OpenSSL::Crypto)
