# The baseline

The tag `baseline` is commit `1065c65aae6a`: the first that writes a 4 GiB checkpoint from 256 writers,
survives `SIGKILL` of every process, restores it on 100 readers, and documents its throughput.
Later versions are measured against it.

It was not tuned, and reached 0.85 of fio (0.79-0.89 in three runs). The gaps that it showed:

| Measure | Baseline | Target |
|---|---|---|
| Interleaved records against aligned 1 MiB writes | 0.62 | 0.9 |
| Server CPU per GiB | 3.0 s | about 2.2 s |
| Cold restore against fio | 0.64 | 0.7 |
