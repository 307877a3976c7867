# POSIX ACLs

**Problem.** A lab shares runs through default ACLs. Under `umask 077`, a job's files were unreadable for its group, and `setfacl` gave `EOPNOTSUPP`.

| Question | Choice | Rejected |
|---|---|---|
| Who enforces them? | The managers, which already check every path. So they also bind the C API and the command line. | `FUSE_POSIX_ACL`: it turns on the kernel's own checks, with a further request for each component, and binds only mounts. |
| Where are they stored? | Two fields of the inode record, which the check has read anyway. A file without an ACL costs one test for an empty string. | The keys of the extended attributes: a further read for each component that has an ACL. |
| Format | The kernel's extended attribute, from its headers | libacl: it converts to this format only in calls on a local file, and has no access check. |
| `chmod` | The mode overrides the entries for the owner, the mask and the others whenever the ACL is read, so `chmod` has no code for ACLs. | Rewriting the ACL: two copies of nine bits. |
| The umask | It travels with the request (`FUSE_DONT_MASK`), since only the manager knows whether the directory has a default ACL. | |

A test runs the same 120 random commands of four users on a mount and on the local file system, and compares their errors, `getfacl` and all results of `access`.
Linux ignores an ACL whose mask is empty, unlike acl(5), and ldfs follows Linux.

The limit of 512 entries keeps a page of a listing, which has the ACLs, within one frame.

**Cost.** `ls -l` used to stop asking for ACLs after the first `EOPNOTSUPP`. It now makes a lookup and a request for each file. The lookup's reply has the answer,
but the mount cannot always tell that both belong to one system call, so it is not reused.

**Found on the way.** `ldfs put` gave a replacement the mode of the old file. With an ACL, those group bits are the mask, and would have gone to the owning group. It now copies the ACL.
