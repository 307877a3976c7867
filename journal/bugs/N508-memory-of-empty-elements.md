# N508: a request of 4 MiB cost a manager 169 MiB

- **Found by:** an independent test of the code's assumptions.
- **Symptom:** A user's lease update with a million empty elements was refused only after the manager had decoded them all.
- **Cause:** A struct may lack fields that an earlier release did not know. So 4 bytes decode to a whole element, in every message with a list of structs.
- **Fix:** The decoder limits the memory of all missing fields to four times the message's size, plus 64 KiB. A message with all its fields never meets that limit.
- **Rejected:** A limit on the count of each list. It needs a number for each message, and the next one would lack it.
- **Cost:** A release must not append fields whose memory exceeds four times the encoding of a list's elements, if the previous release sends long lists of them.
- **Test:** `CodecTest.LimitsTheMemoryOfMissingFields`.
