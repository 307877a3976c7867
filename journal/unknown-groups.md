# Callers whose supplementary groups the mount cannot read

## Problem

A FUSE request carries only the caller's uid and primary gid. The mount read the other groups from `/proc/TID/status`, and sent an empty list if that failed:
with `hidepid=2` and no `CAP_SYS_PTRACE`, or for a caller outside the mount's pid namespace. Mode 0604 then admitted members of the group, mode 2770 denied
them without a reason, and `chmod g+s` silently dropped the bit. By reading, two more cases used another process's groups: a `/proc` of an outer pid namespace,
and a request that overlayfs sends with its mounter's credentials.

## Options

| Option | Result |
|---|---|
| Refuse to start | Not built. A mount in a container whose callers are all inside it is correct, and the mount cannot know its future callers. |
| Fail every request of such a caller | Not built. Most calls concern the caller's own files, where no group matters. |
| `default_permissions`, so that the kernel checks | Not built. It costs a request for each path component, and the check would no longer be in the manager's transaction. |
| Look the uid up with `getgrouplist` | Not built. A process can have dropped groups, or have others than the database. |
| **Send `has_unknown_gids`, and let the manager decide** | Chosen. It grants a bit only if the group and the others both have it. |

The error is `EACCES`, because `execvp` and shells continue a search of `PATH` only after that one. The log line gives the cause and the remedy, and the mount warns at startup.
A call that would set the setgid bit for a group of unknown membership fails with `EPERM`.

The mount now parses the status file itself, and accepts it only if it has the request's uid and `/proc` shows the mount's own pid namespace.

## What remains

Such a mount cannot read the caller's pending signals either, so a killed caller's call ends only with its result or timeout.

**Tests.** `test_mount_hidden_callers.py`, `NamespaceTest.FailsOnlyWhereTheResultDependsOnUnknownGroups`, `ProcFilesTest`.
