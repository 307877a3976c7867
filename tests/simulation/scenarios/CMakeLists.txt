ldfs_add_test(scenario_test ldfs_simulation)
target_sources(scenario_test PRIVATE scenario.cpp)

# The default seed is 1. The sanitizer builds are several times slower, and run only that one.
if(NOT LDFS_SANITIZERS)
  foreach(seed RANGE 2 4)
    gtest_discover_tests(scenario_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                         TEST_PREFIX Seed${seed}. PROPERTIES ENVIRONMENT LDFS_SCENARIO_SEED=${seed})
  endforeach()
  set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES
               ${CMAKE_CURRENT_SOURCE_DIR}/known_failures.cmake)
endif()
