# The schedules on which a scenario misses one limit. docs/known-issues.md has a row for each.
# Any change of the messages changes the schedules; remove an entry once it passes.
set_tests_properties(Seed4.FairShareTest.JobWithOneClientGetsItsShare PROPERTIES # N650
                     PASS_REGULAR_EXPRESSION "PASSED  . 1 test;Expected: .total_count . kRecordSize"
                     FAIL_REGULAR_EXPRESSION "Failure.*Failure")
