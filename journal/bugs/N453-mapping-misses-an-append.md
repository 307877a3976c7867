# N453: a shared mapping missed its own node's append

**Found by.** An independent test of the clients' interfaces.

**Symptom.** After another node's truncate, an append of this node left the old page in its shared mapping.

**Cause.** Only positional writes dropped the mapping's pages.

**Fix.** Appends and writes at the end drop them too, also after a failure. An append through the kernel now also raises the cached size to the real end. Before, the mapping raised `SIGBUS` there if another node had extended the file.

**Tests.** `test_shared_mapping_shows_an_append_of_its_node_at_once`, `test_shared_mapping_shows_a_remote_extension_after_a_call[append]`.
