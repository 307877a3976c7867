# N256: `ldfs truncate PATH 1.5` cuts the file to one byte

- **Found by:** an independent test of the operator's tools, as a lead.
- **Symptom:** A size whose unit was forgotten was accepted, and the file's data was gone.
- **Cause:** `parse_quantity` rounded every fraction down, also one of the smallest unit.
- **Fix:** A fraction of a byte or nanosecond is an error, in arguments and configuration files. `1024.0` and `1.1KiB` work as before. No attempt failed.
- **Cost:** None.
- **Test:** `UnitsTest.RefusesAFractionOfAByte`.
