# The data path against release 0.4.0, end to end

Commits 1ba574a and e70b730 ran alternately three times on an idle machine with 32 AMD EPYC cores. `ldfs bench` wrote 6 GB in records of 47,008 bytes to 4 servers
with two copies on tmpfs, and restored it with no wrong byte. Lists have 178 records and 32 ranks. Single records have 256 ranks with the library, and 64 on the one mount. Medians and ranges in MiB/s:

| | 0.4.0 | Now | Ratio |
|---|--:|--:|--:|
| Library, lists: checkpoint | 3,696 (3,013-3,814) | 4,428 (4,258-4,530) | 1.20 |
| Restore | 6,134 (5,284-6,330) | 10,066 (9,717-10,284) | 1.64 |
| Library, single records: checkpoint | 3,329 (2,575-3,526) | 3,425 (3,316-3,448) | 1.03 |
| Restore | 5,480 (4,409-5,515) | 5,322 (5,292-5,371) | 0.97 |
| Mount, lists: checkpoint | 2,166 (1,800-2,195) | 4,139 (4,115-4,462) | 1.91 |
| Restore | 2,973 (2,954-3,058) | 7,305 (7,247-7,961) | 2.46 |
| Mount, single records: checkpoint | 1,644 (1,622-1,661) | 1,924 (1,907-1,959) | 1.17 |
| Restore | 2,216 (2,213-2,237) | 2,181 (2,177-2,193) | 0.98 |

Single records have gained little or nothing. tmpfs adds its own copy to each written byte, so it hides a part of the servers' gain in lists.

## After early replies

Commits 1ba574a and 2b5d1e1, with the suites of `bench/suites/node.py`; every run, in MiB/s. **The host was not idle:** the cores waited for it 4, 6 and 20 s during the runs of 0.4.0, and 14, 47 and 26 s during the others. The series was not repeated.

| Calls | Checkpoint, 0.4.0 | Now | Restore, 0.4.0 | Now |
|---|--:|--:|--:|--:|
| Library, single records, 256 ranks | 2,613; 2,369; 1,960 | 2,412; 2,094; 2,473 | 4,080; 4,035; 2,954 | 4,494; 3,044; 4,351 |
| Library, lists of 178, 32 ranks | 1,607; 2,821; 2,502 | 4,062; 3,755; 3,655 | 5,455; 4,995; 4,390 | 8,758; 7,242; 7,498 |
| Single records, 64 ranks | 1,295; 1,304; 1,028 | 1,679; 1,130; 1,479 | 2,047; 2,030; 1,682 | 1,908; 1,418; 1,863 |
| The same without `ldfs run` | 803; 871; 755 | 1,197; 980; 1,127 | 1,521; 1,517; 1,387 | 1,835; 1,308; 1,620 |
| Single records, 1 rank | 87; 88; 75 | 77; 79; 83 | 105; 111; 103 | 94; 91; 100 |
| Lists of 178, 32 ranks | 2,031; 2,044; 1,822 | 3,605; 3,536; 3,403 | 2,610; 2,622; 2,542 | 5,879; 5,054; 5,465 |
| Lists of 1,780 records of 4,700 bytes | 1,257; 1,305; 1,229 | 3,290; 2,949; 2,829 | 1,595; 1,540; 1,548 | 5,337; 4,569; 4,303 |
| MPI-IO, collective | 2,221; 2,040; 2,153 | 3,214; 3,830; 3,466 | 3,278; 2,722; 2,666 | 6,560; 5,558; 5,442 |
| The same from another network namespace | 424; 458; 445 | 3,798; 3,342; 3,264 | 572; 565; 571 | 6,732; 5,116; 5,016 |
| PnetCDF, collective | 2,318; 2,048; 2,057 | 3,723; 3,575; 3,597 | 2,722; 2,722; 2,459 | 6,086; 5,329; 5,115 |
| HDF5, collective | 2,026; 1,863; 1,815 | 3,409; 3,271; 3,182 | 2,724; 2,721; 2,509 | 6,229; 6,407; 5,896 |
| HDF5, independent | 602; 600; 595 | 635; 562; 573 | 766; 757; 747 | 772; 742; 750 |
| Pattern `zipf`, 64 ranks | 1,065; 1,047; 969 | 1,098; 1,038; 1,038 |  |  |
| `write` calls of 64 MiB, 1 process | 1,139; 1,101; 1,104 | 1,252; 1,159; 1,099 |  |  |
| `write` calls of 16 MiB, 16 processes | 2,743; 2,685; 2,444 | 2,366; 2,146; 2,040 |  |  |

Against the targets: lists of 4,700-byte records reach 2.5 in restores only (2.3 and 3.0), lists of 178 do not (1.7 and 2.1), and single records are far from 2 (1.1 and 0.9). A checkpoint in lists through the mount has 0.94 of the library's rate, so the servers on tmpfs limit it.
Single records are limited by the latency of their wakeups, which a busy host lengthens; [several mounts or the library gain little over one mount](early-replies.md#the-roofline-of-a-synchronous-record). A single rank and many long `write` calls are slower than in 0.4.0.

An earlier series on an idle host, with servers of 3 shards, has the other patterns of `ldfs bench` with 64 ranks under `ldfs run`:

| Pattern | Checkpoint, 0.4.0 | Now | Restore, 0.4.0 | Now |
|---|--:|--:|--:|--:|
| `block` | 1,319; 1,302; 1,296 | 1,700; 1,660; 1,748 | 2,041; 1,965; 1,984 | 2,069; 2,051; 2,287 |
| `uneven` | 878; 1,012; 1,062 | 1,061; 1,251; 1,305 | 1,456; 1,508; 1,499 | 1,575; 1,562; 1,632 |
| `mixed` | 1,098; 1,251; 1,269 | 1,824; 1,648; 1,789 | 1,888; 1,947; 1,934 | 2,239; 2,147; 2,276 |
| `file-per-writer` | 1,129; 1,279; 1,310 | 1,451; 1,583; 1,636 | 1,937; 2,106; 2,048 | 2,075; 2,099; 2,231 |
| `zipf` | 1,198; 1,157; 1,235 | 1,675; 1,615; 1,605 | | |
| One rank | 94; 100; 102 | 99; 97; 99 | 129; 128; 131 | 119; 125; 111 |

## With batches, and three threads for long requests

Commits 1ba574a and 457462e2 (with three switches), alternately on an idle host: the cores waited for it 1 to 8 s in each run. Single records have 1 GiB, and the others the sizes of `bench/suites/node.py`. Every run in MiB/s, and the ratio of the medians:

| Calls | Checkpoint, 0.4.0 | Now | Ratio | Restore, 0.4.0 | Now | Ratio |
|---|--:|--:|--:|--:|--:|--:|
| Library, single records, 256 ranks | 1,995; 1,957; 1,933 | 2,101; 2,061; 1,990 | 1.05 | 3,623; 3,552; 3,397 | 3,433; 4,275; 3,827 | 1.08 |
| Library, lists of 178 | 2,994; 2,839; 3,041 | 3,908; 3,818; 4,181 | 1.31 | 4,255; 5,481; 5,457 | 9,103; 9,151; 9,533 | 1.68 |
| Library, lists of 1,780 records of 4,700 bytes | 1,707; 2,194; 2,183 | 3,722; 3,575; 3,976 | 1.70 | 3,769; 3,796; 3,939 | 7,467; 7,687; 8,114 | 2.03 |
| Lists of 178, 32 ranks | 1,754; 2,074; 1,865 | 3,786; 3,622; 4,194 | 2.03 | 1,710; 2,448; 2,566 | 4,782; 5,609; 5,981 | 2.29 |
| Lists of 1,780 records of 4,700 bytes | 1,061; 1,275; 1,378 | 2,863; 3,399; 3,357 | 2.63 | 1,338; 1,414; 1,680 | 4,680; 5,542; 5,452 | 3.86 |
| Single records, 64 ranks, batches off | 1,027; 1,192; 1,067 | 1,670; 1,682; 1,613 | 1.57 | 1,765; 2,003; 1,814 | 2,077; 2,120; 2,127 | 1.17 |
| The same, batches from 1 ms on | 1,027; 1,192; 1,067 | 980; 1,016; 1,060 | 0.95 | 1,765; 2,003; 1,814 | 1,453; 1,513; 1,556 | 0.83 |
| That without `ldfs run` | 634; 737; 711 | 813; 791; 847 | 1.14 | 1,379; 1,562; 1,449 | 1,290; 1,259; 1,440 | 0.89 |
| Single records, 256 ranks, batches off | 855; 819; 799 | 1,693; 1,583; 1,693 | 2.07 | 2,144; 2,281; 2,308 | 2,260; 2,208; 2,280 | 0.99 |
| The same, batches from 1 ms on | 855; 819; 799 | 1,694; 1,409; 1,482 | 1.81 | 2,144; 2,281; 2,308 | 2,229; 2,085; 2,117 | 0.93 |
| Single records, 1 rank | 89; 91; 83 | 84; 87; 83 | 0.94 | 116; 123; 105 | 107; 119; 113 | 0.97 |
| `block` | 1,017; 1,050; 990 | 1,467; 1,441; 1,445 | 1.42 | 1,784; 1,720; 1,655 | 2,075; 1,961; 1,865 | 1.14 |
| `uneven` | 878; 900; 902 | 1,275; 1,321; 1,208 | 1.42 | 1,362; 1,273; 1,392 | 1,486; 1,587; 1,529 | 1.12 |
| `mixed` | 1,069; 1,067; 1,031 | 1,664; 1,612; 1,562 | 1.51 | 1,724; 1,769; 1,743 | 1,992; 2,150; 1,807 | 1.14 |
| `file-per-writer` | 1,026; 1,058; 997 | 1,378; 1,440; 1,363 | 1.34 | 1,815; 1,858; 1,791 | 1,992; 1,997; 1,748 | 1.10 |
| `zipf` | 1,138; 1,148; 1,021 | 1,458; 1,555; 1,143 | 1.28 |  |  |  |
| `write` calls of 64 MiB, 1 process | 1,149; 1,172; 1,112 | 1,403; 1,173; 1,215 | 1.06 |  |  |  |
| Of 4 MiB | 605; 591; 546 | 683; 760; 519 | 1.16 |  |  |  |
| Of 16 MiB, 16 processes | 2,853; 3,093; 2,958 | 3,231; 3,335; 3,402 | 1.13 |  |  |  |

This series made me [raise the threshold of batches](combined-writes.md#where-batches-lose) to 5 ms. The 64 ranks have a mean latency below 3 ms, so the rows with batches off stand for the release. Those rows are from a new mount in the same runs, with 0.9 GiB.

That host lacked HDF5 and PnetCDF. So `node-libraries` ran alternately on 5663f975 with a quarter of its sizes, **on a machine with a load average of 95 to 162 on 32 cores.** It shows no wrong byte, and only rough ratios:

| Library | Checkpoint, 0.4.0 | Now | Ratio | Restore, 0.4.0 | Now | Ratio |
|---|--:|--:|--:|--:|--:|--:|
| MPI-IO, collective | 353; 395; 373 | 739; 597; 662 | 1.8 | 469; 458; 529 | 772; 747; 792 | 1.6 |
| Independent | 354; 390; 485 | 663; 1,080; 620 | 1.7 | 367; 505; 429 | 1,069; 1,106; 763 | 2.5 |
| From another network namespace | 172; 168; 154 | 775; 892; 944 | 5.3 | 224; 242; 194 | 868; 1,018; 947 | 4.2 |
| PnetCDF, collective | 318; 314; 321 | 825; 642; 442 | 2.0 | 384; 343; 539 | 724; 947; 377 | 1.9 |
| Independent | 334; 396; 383 | 400; 521; 508 | 1.3 | 440; 412; 517 | 679; 598; 692 | 1.5 |
| HDF5, collective | 215; 229; 250 | 380; 292; 216 | 1.3 | 313; 285; 348 | 392; 482; 404 | 1.3 |
| Independent | 147; 168; 147 | 165; 138; 130 | 0.94 | 235; 196; 180 | 184; 194; 169 | 0.94 |

| On the modelled device, a checkpoint in lists; the clients' CPU s/GiB | ldfs | Roofline | Ratio; target |
|---|--:|--:|--:|
| Library | 0.58; 0.59; 0.60 | 0.52; 0.48; 0.48 | 0.81; 0.7 |
| Mount and ranks | 0.71; 0.73; 0.78 | 0.45; 0.51; 0.54 | 0.69; 0.6 |

| Peak memory, MiB | 0.4.0 | Now |
|---|--:|--:|
| The mount in `node-records`, with the shared memory of up to 256 ranks | 872-1,003 | 680-695 |
| In `node-patterns`, where the 16 streams have 10 MiB each | 215-224 | 284-291 |
| The largest server, with a budget of 1,280 | 307-314 | 301-304 |

### What stands in the way

| Target | Reached | Bottleneck |
|---|--:|---|
| Checkpoints in lists, 2.5 | 2.03 | The servers on tmpfs. The mount has 0.97 of the library's rate. |
| Restores in lists, 2.5 | 2.29 | Not isolated. The mount has 0.61 of the library's rate, and a rank copies its list out of the slot only after all of it has arrived. |
| Single records, 2 | 1.57 and 1.17 | The mount's work for each call. From 64 to 256 ranks the rate stays at 37,000 writes and 49,000 reads a second, also with batches, which relieve the servers. That leaves the main loop 27 and 20 µs for a call; on an overloaded machine it took 37 to 45 and 27. The library's 256 ranks have only 1.9 and 2.1 times the rate of the mount of 0.4.0. |
| One rank, 1 | 0.94 and 0.97 | The ranges overlap. With all processes on one core, a write took 0.21 to 0.32 ms against 0.24 to 0.28, and a read 0.15 to 0.23 against 0.15 to 0.19. The mount makes the same system calls as in 0.4.0, and has a fifth of a write's CPU time; the rest is the servers'. |
| Independent HDF5, 1 | 0.94 | Not isolated. It makes a call for each record from 16 ranks, and the ranges overlap. |

I did not add polling for a lone rank. It would save two wakeups, but [lost up to a third](client-io-loops.md#another-attempt-at-128-ranks-on-one-mount) with other programs on the cores.

## The release, with parity merged

Commits 1ba574a and 4d66bb9d, alternately on 32 AMD EPYC cores, with the suites `node-records` and `node-libraries` at their full sizes. No byte was wrong.
**The host disturbed the first run of 0.4.0:** the cores waited for it 164, 2 and 2 s in the runs of 0.4.0, and 13, 3 and 10 s in the others, which also include the two measurements on the disk below.
So most medians of 0.4.0 are the lower of its two undisturbed runs. Every run in MiB/s, and the ratio of the medians:

| Calls | Checkpoint, 0.4.0 | Now | Ratio | Restore, 0.4.0 | Now | Ratio |
|---|--:|--:|--:|--:|--:|--:|
| C API, single records, 256 ranks | 1,750; 2,272; 2,491 | 2,307; 2,714; 2,622 | 1.15 | 1,630; 4,461; 3,938 | 3,564; 5,206; 5,158 | 1.31 |
| C API, lists of 178, 32 ranks | 1,244; 2,922; 2,928 | 3,785; 4,248; 4,393 | 1.45 | 2,990; 5,372; 5,406 | 7,899; 8,806; 9,455 | 1.64 |
| C API, lists of 1,780 records of 4,700 bytes | 1,045; 2,392; 2,430 | 3,091; 3,414; 3,859 | 1.43 | 2,470; 3,897; 3,455 | 6,929; 7,746; 7,301 | 2.11 |
| Single records, 64 ranks | 505; 1,328; 1,312 | 1,717; 1,862; 1,833 | 1.40 | 808; 2,073; 2,066 | 2,230; 2,326; 2,285 | 1.11 |
| The same without `ldfs run` | 307; 944; 898 | 1,215; 1,410; 1,417 | 1.57 | 711; 1,622; 1,585 | 1,647; 2,058; 2,026 | 1.28 |
| Single records, 256 ranks | 621; 1,454; 1,428 | 2,060; 2,397; 2,486 | 1.68 | 1,371; 2,510; 2,527 | 2,678; 3,158; 3,090 | 1.23 |
| Lists of 178, 32 ranks | 1,252; 2,071; 2,032 | 3,645; 3,830; 3,957 | 1.88 | 1,828; 2,692; 2,717 | 5,791; 6,038; 6,040 | 2.24 |
| Lists of 1,780 records of 4,700 bytes | 1,094; 1,294; 1,338 | 3,166; 3,546; 3,669 | 2.74 | 1,203; 1,605; 1,607 | 4,734; 5,389; 4,846 | 3.02 |
| MPI-IO, collective | 1,697; 2,120; 2,224 | 3,983; 3,853; 4,301 | 1.88 | 2,749; 3,219; 3,122 | 6,730; 7,524; 7,211 | 2.31 |
| The same from another network namespace, 1 GiB | 426; 508; 505 | 4,144; 3,862; 3,781 | 7.65 | 592; 632; 635 | 6,091; 7,108; 6,242 | 9.88 |
| MPI-IO, independent | 1,550; 1,907; 2,071 | 4,173; 4,764; 4,527 | 2.37 | 2,942; 2,976; 3,368 | 7,006; 7,752; 7,416 | 2.49 |
| PnetCDF, collective | 1,837; 1,950; 2,240 | 3,896; 4,352; 4,810 | 2.23 | 2,797; 3,122; 3,047 | 7,223; 7,310; 7,242 | 2.38 |
| PnetCDF, independent | 1,646; 2,137; 2,172 | 4,888; 4,462; 4,162 | 2.09 | 2,976; 3,083; 3,029 | 7,416; 7,641; 7,209 | 2.45 |
| HDF5, collective | 1,712; 2,270; 1,972 | 4,536; 4,030; 4,510 | 2.29 | 2,970; 3,220; 2,943 | 7,420; 6,648; 7,299 | 2.46 |
| HDF5, independent | 579; 682; 695 | 715; 748; 700 | 1.05 | 780; 917; 912 | 900; 898; 835 | 0.98 |

Only the restore of independent HDF5 is below 0.4.0. Single records of 64 ranks keep a gain with the threshold of 5 ms, which had not been timed on a quiet host. `node-patterns` was not repeated, so the single rank's 0.94 and 0.97 stand.
Of the targets, only lists of 4,700-byte records reach 2.5. Lists of 178 miss it, and single records miss 2.

**Did parity slow the library's restores in lists?** A loss of 6% was suspected. The ratio to 0.4.0 is 1.64, against 1.68 before the merge, and the median 8,806 MiB/s against 9,151. That is 2 and 4% less.
The three runs span 7,899 to 9,455, and the ratio for 4,700-byte records rose from 2.03 to 2.11. So this series shows no loss, but it cannot exclude one of 6%. That needs the commits before and after the merge in one series.
The ratio of the library's checkpoint in 4,700-byte records fell from 1.70 to 1.43: 0.4.0 was 10% faster than in the previous series, and the new commit 8% slower, with overlapping ranges.

After those suites, each run of the new commit ran `call-sizes` on the disk. Seconds:

| Interface | A call for each record | One call for all |
|---|--:|--:|
| MPI-IO | 1.97; 2.08; 2.32 | 0.077; 0.093; 0.071 |
| PnetCDF | 1.94; 2.06; 2.30 | 0.060; 0.066; 0.088 |
| HDF5, independent and collective | 1.98; 1.97; 2.40 | 0.070; 0.076; 0.086 |

Then CephFS and ldfs ran on the disk, in that order, with [the manual's method](../docs/performance.md#against-cephfs). Neither returned a wrong byte.

| Measure | ldfs | CephFS 16 | Ratio |
|---|--:|--:|--:|
| 256 ranks: checkpoint, MiB/s | 1,230; 1,334; 1,214 | 305; 342; 340 | 3.62 |
| Reading it back, MiB/s | 2,510; 2,515; 2,541 | 1,083; 1,027; 1,025 | 2.45 |
| Median latency of a write, ms | 8.8; 8.0; 8.9 | 22.9; 22.6; 23.4 | 0.38 |
| p99 latency, ms | 20; 19; 21 | 299; 261; 254 | 0.08 |
| Longest write, ms | 40; 45; 39 | 508; 426; 371 | 0.09 |
| One rank: checkpoint, MiB/s | 42; 47; 64 | 22; 21; 22 | 2.14 |
| Reading it back, MiB/s | 165; 184; 175 | 607; 539; 499 | 0.32 |
| Median latency of a write, ms | 0.72; 0.72; 0.63 | 1.96; 2.10; 1.97 | 0.37 |
| p99 latency, ms | 6.4; 5.6; 1.5 | 3.2; 3.3; 3.0 | 1.72 |
| Longest write, ms | 63; 6; 4 | 8; 6; 6 | 1.00 |

CephFS wins two measures of a single rank. It reads three times as fast, probably because its client reads ahead, and its writes had the lower p99 in two of three runs. Neither cause was isolated.
