# The mount under ThreadSanitizer

A `ClientThread` has its own descriptor table. ThreadSanitizer assumes one table, which caused two false reports.

**A test run that never ended.** A thread of the splice guard closed a number that the main thread used for a socket.
The report forked the symbolizer, whose child closed a descriptor of the mount and waited for its stopped parent. Five of
six test processes hung. The jobs of a `ClientThread` are now exempt from race detection; they share only one set, under a
mutex. A suppression cannot work, because it needs the symbolizer. scripts/test.sh also limits each stage's time.

**A rare report on a slot of the preload region.** Two loops copied into one slot for successive calls. The kernel orders
them, and ThreadSanitizer infers that from the write and the read of /dev/fuse, but forgot the descriptor when a
`ClientThread` closed its copy. Other locks nearly always supplied the order. A delay after every reply did not show it.
With one server and a delay after every seventh (`strace -e inject=writev:delay_exit=20000:when=5+7`), 2 of 3 restores
had the report, and none of 10 once the copy was closed with a raw system call.
