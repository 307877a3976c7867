# N16, remainder: a write that is paused in its fence query replaces a younger write (open)

**Found by.** An independent test of the fixes of the write path. 0.3.0 behaves the same.

**Symptom.** A client that had just created the file, or whose connections had been idle for 60 s, started a write and was paused
before the reply to its handshake or fence query. 1.5 s later another client wrote the same bytes, with success. The first
resumed after 5 s more. A write inside one stripe succeeded and replaced those bytes. A write across stripes got `ESTALE` from its
second piece, after its first piece had replaced some. The history is linearizable, because the calls overlap.

**Cause.** `PieceWriter::write_piece` calls `record_first_transmission` after `wait_for_primary`, which includes the handshake and
the check of an idle connection. `load_fences` also precedes it. The pause therefore does not count as a delay of the piece.

**Fix.** None was attempted. Such a piece could count its delay from the start of its call, as after `mark_held_back`.

**Test.** `DelayedPieceTest.KnownFailureWritePausedInItsFenceQueryReplacesAYoungerWrite`, for an idle connection and one stripe.
