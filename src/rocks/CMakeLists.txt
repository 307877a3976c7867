find_package(RocksDB REQUIRED)
# Loading the shared library would add 7 ms to each start of `ldfs`, also to that of each rank.
if(TARGET RocksDB::rocksdb)
  ldfs_add_library(ldfs_rocks ldfs_namespace RocksDB::rocksdb)
else()
  ldfs_add_library(ldfs_rocks ldfs_namespace RocksDB::rocksdb-shared)
endif()
