cmake_minimum_required(VERSION 3.25)

if(NOT DEFINED CMAKE_CXX_COMPILER AND NOT DEFINED ENV{CXX})
  set(CMAKE_C_COMPILER clang-19)
  set(CMAKE_CXX_COMPILER clang++-19)
endif()

project(ldfs VERSION 0.6.0 LANGUAGES C CXX
        DESCRIPTION "Cluster file system for shared-file checkpoints")

include(GNUInstallDirs)
include(CTest)
include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/precompiled_headers.cmake)
include(cmake/targets.cmake)

option(LDFS_MODELED_DEVICE "Link bench/modeled_device, with which servers can DISCARD data" OFF)
if(LDFS_MODELED_DEVICE)
  install(CODE [[message(FATAL_ERROR "A build with LDFS_MODELED_DEVICE=ON cannot be installed")]]
          ALL_COMPONENTS)
endif()

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME client)
ldfs_add_subdirectories(src)
ldfs_add_aggregate_target(product)
add_subdirectory(packaging)
if(BUILD_TESTING)
  ldfs_add_subdirectories(tests)
  ldfs_add_subdirectories(tests/unit)
endif()
ldfs_add_subdirectories(bench)
