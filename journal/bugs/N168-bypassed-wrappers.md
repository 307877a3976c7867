# N168: A later preloaded library lost its calls of `open64` and `stat64`

Found by an independent review of the fixes of N51 and N144, which had caused it.

- **Cause.** The `*64` names were aliases, so they called the next `open` or `stat`.
- **Fix.** Each name calls its own next definition.
- **Test.** `test_later_library_receives_the_name_that_it_wraps` in tests/system/test_library_failures.py.
