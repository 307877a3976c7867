# N140: `sendfile` can be refused in the middle of a copy

Found by an independent test of the mount's fixes. Release 0.3.0 has it too. **Open; no fix was tried.**

**Symptom.** While another process of the node mapped the file, about 1% of Python's `shutil.copyfile` calls failed with `EINVAL`. No byte was wrong.

**Cause.** The first call finds the mapping's pages without a request. A later one needs a page read, which the mount refuses. Python falls back to `read` only if nothing has been copied. Serving that read would bring back the zeros of [N101](N101-padding-of-last-page.md).

**Test.** `test_sendfile_is_refused_only_at_its_first_call` is expected to fail.
