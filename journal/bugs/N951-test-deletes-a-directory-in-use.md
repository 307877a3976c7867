# N951: a test's deletion of a running server's directory failed

**Found by.** A run of the system tests beside other load.

**Symptom.** `test_idle_server_notices_an_emptied_disk` failed with `ENOTEMPTY` in `shutil.rmtree`.

**Cause.** The server created two spare segments during the deletion.

**Fix.** The product is unchanged. The test deletes until the directory is gone, as the other test of a failing disk did. Its assertions are the same.
