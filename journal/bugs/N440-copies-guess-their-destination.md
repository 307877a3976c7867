# N440, N441, N442, N505: `put -r` and `get -r` guessed their destination

**Found by.** Independent tests of the command line.

**Symptoms.** `put -r run-2 /archive` replaced the files of run-1 if both runs had one input file with the same time (N440). A repeated `put -r model /sources` replaced
`model/Makefile` with `model/model/Makefile` (N441). After a rotation of checkpoints, a repeated copy nested a second tree and left the first one stale (N442, N505). All exited with 0.

**Cause.** `choose_copy_path` decided from names, modes and modification times whether an existing directory was an earlier copy.

**Fix.** The guess is deleted. A directory goes inside the destination, as with `rsync`, and `SOURCE/.` makes the destination the copy.

| Option | Verdict |
|---|---|
| The destination is always the copy, as with `cp -T` | Rejected: `put -r run-2 /archive` would replace files by design. |
| As `cp -r`, and refuse an existing directory | Rejected: the command that resumes would differ from the first one. |
| A marker in the copy that names its source | Rejected: it depends on what an earlier run left, and not every destination has extended attributes. |
| Exactly as `rsync` | Two deviations were kept. A destination with the source's name is the copy, so that the released manual's `get -r /run-42 /archive/run-42` keeps its meaning. A final slash changes nothing, as in 0.5.0: shells append it, and a released script would otherwise start to replace files. |

**Cost.** `put -r tree /copy` used to make a missing `/copy` the copy, and now makes `/copy/tree`. The changelog has the step.

**Tests.** `test_destination_depends_only_on_the_arguments`, and the seeded `test_random_changes_and_interrupted_copies_match_a_model`. The tests in `test_tree_transfer.py` now write `SOURCE/.`.
