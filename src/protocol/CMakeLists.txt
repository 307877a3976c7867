# libldfs.so gets a private libcrypto. The application's is cleaned up by an exit handler, and
# clients still connect after that.
find_library(LDFS_STATIC_CRYPTO_LIBRARY libcrypto.a REQUIRED)
set(is_shared_library "$<STREQUAL:$<TARGET_PROPERTY:TYPE>,SHARED_LIBRARY>")
ldfs_add_library(ldfs_protocol ldfs_common
                 "$<IF:${is_shared_library},${LDFS_STATIC_CRYPTO_LIBRARY},OpenSSL::Crypto>"
                 ${CMAKE_DL_LIBS} Threads::Threads)
