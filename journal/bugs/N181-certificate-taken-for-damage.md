# N181: An unusable certificate was reported as damaged manager data

- **Found by:** an independent test of the operator's tools
- **Symptom:** With a byte order mark in `etcd.crt`, status prescribed `ldfs manager recover`, also after the file's repair.
- **Cause:** Any error exit of etcd counted as damage, unless a port was busy or the disk full.
- **Fix:** Each start of etcd checks that the three files parse, that the key and the host fit, and that the authority is the issuer. If
  etcd then fails, that result is the cause. The manager names the file and retries, and meanwhile ranks like
  a [full](N126-full-first-manager.md) one, so that no older log starts in its place.
- **Rejected:** Exiting at the start: the other managers would wait for it. Refusing the files before etcd has tried them: a
  chain of certificates that works would be refused.
- **Cost:** None. If etcd runs but cannot be reached, the cause appears only at its start timeout of 90 s.
- **Tests:** `test_manager_certificates.py`, `CertificatesTest`
