# N240 (open): no manager joins while every lookup of a manager's name takes over 1.5 s

- **Found by:** An independent test of the operator's tools, with [N231](N231-slow-dns-stops-managers.md). 0.3.0 has it too.
- **Effect:** A restarted manager joins only once a name server answers in time. No data is lost or marked as damaged.
- **Cause:** etcd looks up a peer for each connection, within its dial timeout of 1 s plus the election timeout, and has no cache.
- **Attempt:** Shorter resolver timeouts fixed one silent server, but cannot speed up a slow one.
- **Rejected without a trial:** Numeric peer URLs do not match the names in deployed certificates. A longer election timeout slows every
  failover. A private `/etc/hosts` needs a mount namespace, which a manager without root may not get.
- **Test:** `test_manager_joins_while_every_name_server_is_slow`, an expected failure. It does require service after the repair.
