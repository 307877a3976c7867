# X6 (open): a user can keep the access of a closed file after `chmod`

- **Found by:** an independent check of the manual's exceptions against its promises.
- **Symptom:** A modified client keeps the capability of an open, and reads or writes the file after its close and a `chmod` or `chown`. That ends only with the file or the credential.
- **Cause:** A capability has no expiry, and the servers do not know which files are open.
- **Why it is open:** No fix was tried. An open file must stay usable after a `chmod`, so the same client gets the same access by keeping the file open. An expiry would also stop open files while the managers are down.
- **Workaround:** Revoke the credential, or replace the file with a copy.
- **Test:** `CredentialLimitTest.KnownFailureCapabilityOutlivesItsCloseAndAChmod`.
