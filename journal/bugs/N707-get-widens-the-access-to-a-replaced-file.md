# N707: `ldfs get` over a file with an ACL gave its group access

**Found by.** An independent test of the core.

**Cause.** `get` copied the replaced file's mode, whose group bits are the ACL's mask, but not the ACL. For the same reason, the new file kept an ACL that it had inherited from its directory.

**Fix.** It copies the access ACL, or removes the inherited one.

**Test.** `test_get_keeps_the_access_of_the_replaced_file`.

The same change lets `ldfs ls` show a dangling link instead of failing (`test_ls_shows_a_dangling_link`).
