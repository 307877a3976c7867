# Parsing third-party headers is about half of the compile time, so they are precompiled. A missing
# #include of one of them is still an error in scripts/lint.sh, which does not use them.
#
# A launcher that the user has chosen may not support precompiled headers. Otherwise ccache is used
# if it is installed, with the settings that its manual requires for them.
if(CMAKE_CXX_COMPILER_LAUNCHER)
  set(CMAKE_DISABLE_PRECOMPILE_HEADERS ON)
else()
  find_program(CCACHE_PROGRAM ccache)
  if(CCACHE_PROGRAM)
    set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_DEPEND=1 CCACHE_SLOPPINESS=pch_defines,time_macros
                                    ${CCACHE_PROGRAM})
  endif()
endif()
if(NOT CMAKE_DISABLE_PRECOMPILE_HEADERS)
  add_compile_options("$<$<COMPILE_LANG_AND_ID:CXX,Clang>:SHELL:-Xclang -fno-pch-timestamp>")
endif()

# ldfs_precompile_headers(TARGET HEADER...): precompiles the common headers and HEADERs for TARGET.
function(ldfs_precompile_headers target)
  target_precompile_headers(${target} PRIVATE ${PROJECT_SOURCE_DIR}/cmake/precompiled_headers.h ${ARGN})
  target_compile_definitions(${target} PRIVATE
                             $<TARGET_PROPERTY:ldfs_common,INTERFACE_COMPILE_DEFINITIONS>)
endfunction()

# Libraries and programs are compiled with different options, so each kind has its own copy.
set(empty_source ${PROJECT_BINARY_DIR}/empty.cpp)
file(CONFIGURE OUTPUT ${empty_source} CONTENT "")
add_library(ldfs_library_headers OBJECT ${empty_source})
ldfs_precompile_headers(ldfs_library_headers)
if(BUILD_TESTING)
  add_executable(ldfs_test_headers ${empty_source})
  target_link_libraries(ldfs_test_headers PRIVATE GTest::gmock GTest::gtest_main)
  ldfs_precompile_headers(ldfs_test_headers <gmock/gmock.h>)
  set_target_properties(ldfs_test_headers PROPERTIES
                        RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/CMakeFiles)
endif()
