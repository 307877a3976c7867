# N506: commands aborted if `openssl.cnf` selected FIPS

**Found by.** An independent test of what the code assumes about the kernel and libraries.

**Cause.** The configuration hid HMAC and X25519, and the code asserts that they exist.

**Fix.** The `ldfs` program reads no `openssl.cnf`, as `libldfs.so` already did not. That also covers the certificates of etcd. The protocol cannot change its algorithms, so the alternative was to refuse to run.

**Cost.** ldfs does not follow a host's FIPS setting, which the manual now says.

**Tests.** `test_commands_ignore_the_openssl_configuration`.
