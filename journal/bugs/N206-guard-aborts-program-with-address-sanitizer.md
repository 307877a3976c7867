# N206: A failed open() aborted a program with AddressSanitizer under `ldfs run`

Found while fixing N202. The `open` of a local FIFO without a reader ended with a report of a global buffer overflow.

- **Cause.** The guards searched the caller's constants with `memmem`, which the sanitizer intercepts and checks against the padding between them.
- **Fix.** The preload library has a search of its own.
- **Cost.** Its speed was not compared with that of `memmem`.
- **Test.** `test_failed_open_returns_to_a_program_with_address_sanitizer` in tests/system/test_library_failures.py.
