# N210: A program that also uses OpenSSL got `SIGSEGV` in libldfs at `exit`

- **Found by:** an independent test of the C API under manager failures
- **Symptom:** A program that had initialized OpenSSL before `ldfs_connect` crashed if it exited just after a manager's failure.
- **Cause:** Ending the lease needed a new handshake, after the exit handler `OPENSSL_cleanup`. So can a write in an application's
  exit handler. `OPENSSL_INIT_NO_ATEXIT` has an effect only in the first initialization of the shared libcrypto.
- **Fix:** `libldfs.so` links `libcrypto.a` and exports none of it, so only ldfs initializes that copy, and nothing cleans it up.
- **Failed attempt:** Letting that copy read `openssl.cnf`. A configured provider module calls the shared libcrypto, and crashed again.
- **Rejected:** Ending leases in an earlier exit handler, or refusing handshakes after the cleanup: later exit handlers could no longer
  use their files.
- **Cost:** `libldfs.so` grows by 3.8 MB, gets an OpenSSL update only by a rebuild, ignores `openssl.cnf`, and stays loaded after `dlclose`.
- **Test:** `test_exit_handler_writes_after_the_cleanup_of_openssl`
