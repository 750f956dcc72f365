# The code against its libraries

The transport, storage, connectors and rules were read a second time, independently of their implementation. Vert.x and
FastCSV were read in their sources; the other contracts were compared from general knowledge of their documentation. The
floods below ran for at most 5 s each against one local node, from a client that never reads.

## Mismatches that were fixed

| Contract | What the code assumed | Effect | Fix |
|---|---|---|---|
| After an upgrade, Vert.x never calls the HTTP connection's close handler | That it does | 50 closed WebSockets left the connection count at 51. After 20,000 of them a node would refuse all HTTP until a restart | The socket's close handler decrements the count |
| Vert.x queues a pong for every ping | That only our frames use the output | RSS 166 to 844 MiB | Input stops when the output is full |
| Binary WebSocket messages skipped our pause | That only text causes work | RSS 844 to 1,420 MiB | Every message counts, with 64 characters of overhead |
| Vert.x serves a pipelined request once the previous response is queued | That it waits for the socket | RSS 1,482 to 1,658 MiB for 2 MiB of requests | A request is routed only while the connection is writable |
| Netty's outbound buffer has no limit | That credit bounds a binary link | A subscriber that guesses credit ids without reading has no bound (read, not run) | Closed at 64 MiB, by the check that ingest and control use |
| The JDK client's request timeout ends with the response's head, and `orTimeout` does not cancel the exchange | That both bound the attempt | A 200 with a stalled body was no acknowledgement, and each retry kept a connection | The status decides, and the body is closed |
| Kafka's `auto.offset.reset=earliest` also applies when retention has passed the offset | That it only starts a new group | Deleted records were skipped without a warning | The source resets by itself and warns. Only the new-group path has a test |
| Only `GET /v1/cluster` told a client its role | That clients have a URL | With endpoints alone, a wrong role was retried silently | The client asks with `peer.role`, and the call throws |

The first fix for pings paused the socket in the frame handler, and changed nothing: 247 MiB were accepted. Vert.x calls
`fetch(1)` after each ping, which undoes the pause. With the pause as a separate task, the three floods stall after 2 to 5 MiB.

## Read and found right

| Subject | Checked |
|---|---|
| Files | A replacement is write, fdatasync, atomic rename, directory sync. A spare segment's name is synced before its use. A failed sync stops the node, and recovery rewrites the last batch, so pages that a failed fsync left clean are not trusted |
| Netty | Each output buffer is written or released once. Frames are handled inside the read, so a flood waits in the kernel |
| TLS | Diallers verify the host name, a node's stated name must match its certificate, and a token is never sent in plain text |
| Kafka | Offsets are committed only below the first unanswered record. Partitions are assigned, so no rebalance or poll timeout applies |
| MQTT | Manual acknowledgement after all results, a receiver before the connect, and a disconnect before the receiver closes |
| Rules | `core.rule` does what `docs/rules.md` says, which lacked one case: an expired command also restarts a hold |

## Left open

- The binary port's limits were per connection, so many authenticated clients together could exhaust memory.
  `ClientConnections` has since added a total.
- A Kafka source sees a new partition after up to 1.5 s, and its feed does not cover that partition meanwhile.
- With the serial collector of JDK 25 the old generation grew at every promotion, with no full collection: 400 MiB were live
  and 1,276 MiB used after 40 s of HTTP load. That is one reason for G1.
