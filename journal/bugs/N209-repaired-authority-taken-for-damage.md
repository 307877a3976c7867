# N209: A wrong `etcd-ca.crt` was reported as damaged manager data, also after its repair

- **Found by:** an independent test of the fix for [N181](N181-certificate-taken-for-damage.md)
- **Symptom:** Minutes after another cluster's authority was replaced by the right one, a single manager exited and prescribed
  `ldfs manager recover`. One of three managers never rejoined, and reported that a healthy peer had no quorum. A private key
  appended to the file counted as damage at once.
- **Cause:** A pooled libcurl handle caches the authority for 24 h, so etcd stayed unreachable until the start timeout, which counts as
  damage. A join ignored why the peer was unreachable. `check_tls_files` parsed only the first PEM block, but etcd parses all.
- **Fix:** The cache is off, and every block is checked. If a TLS handshake fails and the check fails too, the manager names the file
  and retries, at a start and at a join. An unreachable etcd that started with invalid files is restarted once they are valid.
- **Failed attempt:** Counting only libcurl's certificate errors as a failed handshake. A foreign authority gives `CURLE_SSL_CONNECT_ERROR`.
- **Cost:** Each new connection to etcd reads the file.
- **Tests:** `test_manager_names_an_invalid_authority_and_serves_after_its_repair`, `CertificatesTest`
