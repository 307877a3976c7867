# Ports and processes of local clusters

Tests start many clusters at once and kill their nodes, so a port must stay reserved while nothing is
bound to it. Only the last option was built.

| Option | Problem |
|---|---|
| Bind port 0 | The port is ephemeral, so any outgoing connection can take it while the node is down. |
| A random free port | With 16 clusters of 13 ports among 27,000, about 1% of new clusters overlap another. |
| A loopback address for each cluster | Tools that expect 127.0.0.1 miss the nodes. |
| A guard socket that all nodes inherit | It goes away when all nodes are killed. |
| A cursor in a temporary file of the user | A port comes round again after about 2,000 clusters. Other users' cursors start at random. |

A pid file cannot tell a node from a zombie or a later process with that pid. So `cluster up` locks
the node's directory and passes the descriptor on: the node runs exactly while the lock is held. etcd
inherits the lock on the data directory in the same way, so a new manager never reads a log that a
dying member still writes.

`cluster down` sends `SIGKILL`. With `SIGTERM` every server would wait for a handover that no other
can take. Starting 64 servers took 0.9 s, of which 0.3 s went to syncing their configuration files.
