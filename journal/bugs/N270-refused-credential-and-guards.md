# N270: after a revocation, `INQUIRE` denied a file and HDF5 returned fill values

Found by an independent test of the clients and connectors, also in 0.3.0. An expired credential had the same effect. Both programs exited with 0 under `ldfs run`.

- **Cause.** A refused credential gives `EACCES`, which the guards took for a permission of the path.
- **Fix.** The client marks that error, and the mount records whether its latest `EACCES` had the mark. After `EACCES` in a guarded library, the preload library asks for that
  with the extended attribute `system.ldfs_credential_refused`. The guard for static Fortran uses the mark directly.
- **Rejected (by reasoning).** Another errno: `EACCES` is the documented one. A `stat` of the mount's root: it also fails for a user who may not use the mount.
- **Cost.** Under `ldfs run`, `EACCES` from a call on a path makes the guards search the caller's constants, as other failures do (see N202).
  A first attempt did so each time, which raised Python's failing `os.access` from 1 µs to 5 ms. So the result is cached for each loaded object.
- **Regression, fixed.** An independent check found that `EACCES` on a local path overflowed a Fortran thread's stack of 32 KiB. The guard's path buffers are now in a mapping.
- **Test.** `test_denied_local_lookup_fits_a_small_stack`, `test_revoked_credential_does_not_pass_for_an_absent_file` and `test_missing_permission_returns_to_a_fortran_program` in tests/system/test_library_failures.py.
