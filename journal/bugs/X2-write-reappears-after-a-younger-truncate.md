# X2: a delayed write and a truncate take effect in the wrong order (narrowed)

**Found by.** An independent review of the promises that 0.5.0 had loosened. All of these histories are linearizable.

**Symptom.** A write that had met no failure took effect after a truncate that had started any time later. A truncate cut writes that were up to 1 s younger, or any if all its messages were slow.

**Fix.** Both directions now have a window of 0.5 s, and use the clock bounds of writes. The truncate's side is in [N295](N295-delayed-truncate-cuts-a-younger-write.md).

**Tests.** `DelayedPieceTest.OlderTruncateHidesNoYoungerEqualOne`, again without a lost connection, and `TruncateWithOnlySlowRequestsCutsNoYoungerWrite`.

**What remains.** A write passes a tombstone whose start no member knows, as after a reboot. The truncate of `O_TRUNC` still starts once the file is open (`DelayedPieceTest.KnownFailureDelayedOpen*`):
counting from the start of the open failed ranks that open without a barrier.

That cannot change while such ranks must succeed. Take an open that is delayed past another client's write. It is a rank without a barrier, or the open of that test; the servers see the same messages. The call has three possible results:

| Result | Consequence |
|---|---|
| It cuts everything. | This is today's result. It is linearizable, and Linux does the same. |
| It fails. | So do ranks without a barrier. |
| It cuts only the data that preceded its start. | It is not atomic: a reader may have seen the younger write beside the old data. |

The race of such an open with a rename was no part of X2, because no order explained it. That is [N880](N880-truncate-of-a-renamed-file.md).

**Failed attempt.** A truncate got the window of a write, 10 ms, in `get_window()`. On seed 1, five scenarios then failed: three truncates beside appends got `ESTALE` (`AppendRaceTest`), one through a detour timed out, and `ThousandsOfConcurrentTruncatesOnSlowLinksAreNotRepeated` failed.
A transaction takes longer than 10 ms, so a truncate of a file that is being written is refused. No window can be 0, because the order of two concurrent starts is known only within the clock error.
