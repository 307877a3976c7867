# N892: on a full cluster, truncates that should get `ENOSPC` time out (open)

- **Found by:** a run of 10,000 truncates of sparse files on four real servers of 64 MiB
- **Symptom:** 644 truncates succeeded, which used up their part of the reserve ([N402](N402-truncates-exhaust-the-reserve.md)). The later ones ended at 5 to 15 a second. With 100 threads and a timeout of 20 s, about one in nine of them got `ETIMEDOUT` instead of `ENOSPC`.
- **Cause,** from the code: `wait_for_file()` refuses a prepare only at its deadline, after at least 1 s, and the transaction holds its permit meanwhile. So refusals are limited to the permits for each second.
- **Not fixed:** No attempt was made. A group that is reclaiming nothing could refuse at once, or the coordinator could ask for space before it takes the permit.
- **Test:** `ExhaustedReserveTest.KnownFailureConcurrentTruncatesTimeOut`
