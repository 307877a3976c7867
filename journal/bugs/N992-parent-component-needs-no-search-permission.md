# N992: a path can pass through `..` or `.` of a directory without search permission (open)

**Found by.** An independent test of the mount.

**Symptom.** `d/../g` and `d/.` work for a user who may not search `d`. Names inside `d` are refused.

**Cause,** from the code. The kernel resolves `.` and `..` without a request, and the mount does not use `default_permissions`.

**Status.** No fix was attempted, for lack of time to test one.

**Test.** `test_parent_component_needs_search_permission`, an expected failure.
