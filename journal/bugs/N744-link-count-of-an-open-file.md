# N744, N703: `link` gave `ENOENT` for a file that the node had open

**Found by.** An independent test of the clients, before the code was released.

**Cause.** While a file has its sentinel, the kernel discards the replies' attributes, including the link count. Its own unlink then lowered the outdated count to 0, for which it refuses `link` without a request.

**Fix.** A reply with a new link count is not discarded.

**Cost.** The file loses its sentinel for about 1 ms after each such change.

**What remains,** by reading: another node's link between the lookup and the request of this node's unlink still has that effect.

**Test.** `test_open_file_can_be_linked_after_its_first_name_is_removed`.
