# The schedules on which a scenario misses its limits. docs/known-issues.md has a row for each.
# Any change of the messages changes the schedules; remove an entry once it passes.
set_tests_properties(
  Seed2.DegradedServerTest.StatusNamesAServerWithASlowInput
  Seed3.DegradedServerTest.StatusNamesAServerWithASlowInput
  "Seed3.HandoverTest.RollingRestartFailsNoOverlappingWrite/Saturated  # GetParam() = true" # N155
  PROPERTIES WILL_FAIL ON)
