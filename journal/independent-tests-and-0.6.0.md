# The independent black-box tests on release 0.6.0

These tests were written for 0.5.0, and are not in this repository. Some assume behaviour that 0.6.0 has changed on purpose, and then fail in their control case too. They were run from an adapted copy.

| Tests | Result | Adaptation |
|---|---|---|
| Ordering | 19 of 19, three times, on a263b3b7 | None |
| Copies and times | 56 of 56, three times, on 9008f936 | 19 cases assumed the old destination of `put -r` and `get -r`. Their sources are now `DIR/.`, or their expected path has the source's name. |
| Operations | 34 of 34, three times, on ba620aff | The two cases with a client of their own use wire version 6. |
| Transactions | 31, 32 and 32 of 32 on 6ba084f6 | None. In the failure, the first truncate beside a broken link took 1.25 s, and the limit is 1.2 s. Two earlier runs that shared four cores had three timeouts. |
| Clients | 37 of 41, three times, on 6ba084f6. The other four pass after their adaptation. | Four cases of the client archive assumed the old destination. |
| Mount and libraries | 155 pass, 2 skip and 6 fail, on 2f8f8c9c | None. The same six fail on 0.5.0 (N40, N44, N45). |
| Managers and storage | 92 pass and 11 fail, on 2f8f8c9c. One of those fails on 0.5.0 too. The other ten pass once after their adaptation, on ba620aff. | See below. |

Six of the ten looked for the files `namespace-*`, or for servers without any data; the namespace is now a journal among the file data. Two expected old managers to refuse service, and now accept a refusal or the latest rename.
The last two deleted those files and expected `/lost+found`. They now require the original names, so they no longer test a lost namespace.
`ManagerHistoryTest.RecoveryWithoutAJournalFindsBackfilledFiles` covers that. An independent reading, whose verdicts are model-labelled, also found that the test of unmounted disks no longer ensures that its files lack stored names.
It found the first adaptations for N440, N442 and N505 weaker too, because they bypassed the choice of the destination. Those eight cases were corrected, and then passed three times on bdaca86d.

## Recorded histories after the last fix of the core

An independent test recorded 2,036,387 calls in 359 episodes of faults on commit 5fbd166a, through the C API, mounts and `ldfs run`. Its checker found no violation, and caught each of ten planted bugs.
It had 23 workloads, among them `resize` (34,777 calls), `appendresize` (28,153), `deepoverlap` (298,198), and `times` (10,325) with paused, killed and added nodes. All 8 calls that were delayed across a restart of all nodes got `ESTALE`.
Later commits change only the preload library's guard for NCO, tests and documents.

- Its check of the space allows 256 KiB for each copy instead of 4 KiB, presumably for the namespace journal. So it would miss a small leak.
- One write got `EIO` during a power loss of all nodes, without a younger overlapping call. That fits N27, but is not confirmed. Three further campaigns did not repeat it.
- The cores were overloaded, and 30 episodes exceeded the advisory bounds on stalls. So it shows nothing about speed.
- It did not cover real reboots, clock skew, several disks in a server, parity, quotas, libraries, access control or upgrades.

## Leads that nobody followed

- `put -r` copies files of `/proc` as empty, and exits with 0. Without root, each repeated copy rewrites the hard-linked files of other owners. `get -r --verify` leaves the access time of a skipped file.
- `cluster init` accepts one data directory twice.
- Some invalid renames return another errno than Linux does.
- 128 readers of single records timed out at 4 s on a rate-limited link that needs 1.2 s for one round. The limiter may have dropped packets.
- `ncatted` skips its prompt before an overwrite after a failed `stat`.
