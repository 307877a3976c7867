# N230: A program with a shared libasan refused to start under `ldfs run`

Found while fixing N206. It ended with the sanitizer's message on the order of libraries.

- **Cause.** libasan must be first, lest another library replace `malloc`. The preload library does not replace it.
- **Fix.** `ldfs run` puts `verify_asan_link_order=0` before the user's `ASAN_OPTIONS`.
- **Cost.** That check no longer reports other libraries either.
- **Test.** `test_failed_open_returns_to_a_program_with_address_sanitizer[shared]` in tests/system/test_library_failures.py.
