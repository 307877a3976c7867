# N980: the manual omitted the `ESTALE` of a resent rename or removal

- **Found by:** an independent test of the core.
- **Symptom:** In 20 kills of the leading manager, 4 renames failed with `ESTALE` long before their timeout. Another client had replaced the target, changed the mode, or opened the file for writing. The manual said only that calls on names are retried.
- **Cause:** `refuse_changed_entry()` refuses a resend whose entries have changed since the client read them. That is deliberate. A resend can be a whole timeout older than the change, and must not replace or delete a file that was published or opened for writing since.
- **Fix:** The guarantees, the C API and the mount's table state the error. The call has no effect, so the caller may repeat it. By reading, the mount passes the error to the kernel, which repeats the call once.
- **Rejected:** Reading the entries again, as a first attempt does. That would let an old rename replace a newer checkpoint.
- **Cost:** None.
- **Test:** None was added, because the behaviour is unchanged.
