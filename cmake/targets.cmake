# Adds each directory directly under `parent` that has a CMakeLists.txt. The components of its path
# become the labels of its tests.
function(ldfs_add_subdirectories parent)
  file(GLOB list_files CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt)
  foreach(list_file IN LISTS list_files)
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
    file(RELATIVE_PATH path ${PROJECT_SOURCE_DIR} ${directory})
    string(REPLACE "/" ";" labels ${path})
    set_property(DIRECTORY ${directory} PROPERTY LABELS ${labels})
  endforeach()
endfunction()

# ldfs_add_library(NAME DEPENDENCY...): a static library of the current directory tree's sources.
function(ldfs_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_library(${name} STATIC ${sources})
  target_include_directories(${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(${name} PUBLIC ${ARGN})
  target_precompile_headers(${name} REUSE_FROM ldfs_library_headers)
endfunction()

# ldfs_add_test(NAME DEPENDENCY...): a GoogleTest program of the current directory's *_test.cpp.
function(ldfs_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *_test.cpp)
  add_executable(${name} ${sources})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  target_precompile_headers(${name} REUSE_FROM ldfs_test_headers)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
endfunction()

# Adds the target `name`, which builds every target of the directories added so far.
function(ldfs_add_aggregate_target name)
  add_custom_target(${name})
  get_directory_property(directories SUBDIRECTORIES)
  foreach(directory IN LISTS directories)
    get_directory_property(targets DIRECTORY ${directory} BUILDSYSTEM_TARGETS)
    if(targets)
      add_dependencies(${name} ${targets})
    endif()
  endforeach()
endfunction()
