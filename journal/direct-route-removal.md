# Remove the `direct` payload route

With `payload_route = "direct"`, a client sent each payload to every member, and the primary sent the backups only the
order. Commit 1ba574a (release 0.4.0) has the whole implementation.

The route gained about 10% in throughput when it was first measured. Since then it needed a SHA-256 digest of each payload
on the primary and on each backup, because a writer could otherwise make the copies differ, and it was not measured again.
It doubled the client's traffic, which is the scarce resource on a compute node, and a writer that withheld a payload delayed
its group by 200 ms. It touched 16 source files and ran most scenarios twice.

The options were to measure it again and keep it if it won, or to remove it. It is removed without a new measurement: it was
off by default, and the write path is about to be restructured.

Every client.toml that releases up to 0.4.0 generated has `payload_route = "forward"`, so that line is still accepted. Any
other value is an error that says to delete the key. A silent fallback would hide the change from someone who relies on it.
