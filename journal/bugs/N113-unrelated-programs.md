# N113: Loaded libraries changed programs that use no ldfs file

Found by an independent test of the clients and connectors.

- **Cause.** The preload library resolved `fopen` and others at their first call, and `dlsym` clears `dlerror`. The C API's error text was a thread-local array of
  12 KiB, which glibc takes from every thread's stack, so `pthread_create` refused `PTHREAD_STACK_MIN`.
- **Fix.** Constructors resolve the wrapped libc functions. The text is allocated at a thread's first error.
- **Test.** `test_loaded_library_keeps_dlerror_and_small_stacks` in tests/system/test_library_failures.py.
