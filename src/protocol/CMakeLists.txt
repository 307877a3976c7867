ldfs_add_library(ldfs_protocol ldfs_common OpenSSL::Crypto)
