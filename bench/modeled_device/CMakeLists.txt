add_library(modeled_device OBJECT modeled_device.cpp)
target_link_libraries(modeled_device PRIVATE PkgConfig::uring)

if(LDFS_MODELED_DEVICE)
  target_link_libraries(ldfs_cli PRIVATE modeled_device)
  target_link_options(ldfs_cli PRIVATE
      LINKER:--wrap=fallocate,--wrap=io_uring_submit,--wrap=openat,--wrap=statfs,--wrap=statx)
endif()
