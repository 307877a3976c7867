# N178: After `accept-data-loss`, `ldfs get PATH -` omitted readable bytes

- **Found by:** an independent test of the operator's tools; the holes by reading
- **Symptom:** A file whose first 1 to 5 MiB were readable gave 0 bytes.
- **Cause:** It dropped the whole chunk of 4 MiB that had a lost stripe, and cancelled the writes of earlier chunks. A
  stripe that ended in a hole caused a size query, which the lost groups failed.
- **Fix:** It reads such a file by stripes, with size queries that ignore the lost groups. Every copy finishes its
  earlier writes after a failed read.
- **Cost:** Only 16 stripes of such a file are in flight.
- **Test:** `test_get_writes_all_stripes_before_the_first_lost_one`
