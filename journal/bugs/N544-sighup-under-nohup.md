# N544: a mount under `nohup` exited on `SIGHUP`

**Found by.** An independent test of job scripts.

**Cause.** It replaced the ignored disposition with its handler.

**Fix.** It leaves an ignored `SIGHUP` alone. It also ignores `SIGUSR1` and `SIGUSR2`, which launchers send to a whole job to ask for a checkpoint.

**Tests.** `test_mount_under_nohup_survives_the_signals_of_a_job`.
