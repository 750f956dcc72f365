# The code against its libraries

The transport, storage, connectors and rules were read twice, independently of their implementation. The first reading took
some contracts from general knowledge. The second checked them in the sources below, and found most of its faults in the
connectors, which the first had passed. The floods ran for at most 5 s each against one local node, from a client that never reads.

| Subject | Opened |
|---|---|
| Files | Linux `fsync(2)` |
| Netty 4.2.21 | `WriteBufferWaterMark`, and `ByteToMessageDecoder` from Netty's repository. The source of this version's `SslHandler` was not available |
| Vert.x 5.2.3 | `WebSocketImplBase`, `Http1ServerConnection`, `BufferImpl` |
| kafka-clients 4.4.0 | The Javadoc of `KafkaConsumer` and `LogTruncationException`; `ConsumerConfig`, `FetchCollector`, `CompletedFetch` |
| vertx-mqtt 5.2.3 | `MqttClientImpl`, `MqttClientOptions`, Netty's `MqttDecoder` |
| hivemq-mqtt-client 1.4.2 | `MqttIncomingQosHandler`, `MqttIncomingPublishService`, `MqttSession`, `MqttSubscriptionHandler`, `MqttBlockingClient`, `MqttAsyncClient`, `MqttSslInitializer` |

## Mismatches that were fixed

| Contract | What the code assumed | Effect | Fix |
|---|---|---|---|
| After an upgrade, Vert.x never calls the HTTP connection's close handler | That it does | 50 closed WebSockets left the connection count at 51. After 20,000 of them a node would refuse all HTTP until a restart | The socket's close handler decrements the count |
| Vert.x queues a pong for every ping | That only our frames use the output | RSS 166 to 844 MiB | Input stops when the output is full |
| Binary WebSocket messages skipped our pause | That only text causes work | RSS 844 to 1,420 MiB | Every message counts, with 64 characters of overhead |
| Vert.x serves a pipelined request once the previous response is queued | That it waits for the socket | RSS 1,482 to 1,658 MiB for 2 MiB of requests | A request is routed only while the connection is writable |
| Netty's outbound buffer has no limit | That credit bounds a binary link | A subscriber that guesses credit ids without reading has no bound (read, not run) | Closed at 64 MiB, by the check that ingest and control use |
| The JDK client's request timeout ends with the response's head, and `orTimeout` does not cancel the exchange | That both bound the attempt | A 200 with a stalled body was no acknowledgement, and each retry kept a connection | The status decides, and the body is closed |
| Kafka's `auto.offset.reset=earliest` also applies when retention has passed the offset | That it only starts a new group | Deleted records were skipped without a warning | The source resets by itself and warns |
| Only `GET /v1/cluster` told a client its role | That clients have a URL | With endpoints alone, a wrong role was retried silently | The client asks with `peer.role`, and the call throws |

The first fix for pings paused the socket in the frame handler, and changed nothing: 247 MiB were accepted. Vert.x calls
`fetch(1)` after each ping, which undoes the pause. With the pause as a separate task, the three floods stall after 2 to 5 MiB.

## Mismatches that only the sources showed

| Contract | What the code assumed | Effect | Fix |
|---|---|---|---|
| `KafkaConsumer`: a committed offset should carry the leader epoch | That the offset is enough | A restarted source would skip records that an unclean election had written below its offset (read, not run) | Epochs are committed, and a truncation continues at `divergentOffsets` |
| `FetchCollector` reports an empty fetch's `nextOffsets` without an epoch | That the first fix was complete | The new test found a null epoch at the broker | Such an offset is ignored |
| After a reset, `position` times out until the broker answers | That positions only grow | The old, higher position could confirm the feed and be committed (read, not run) | A reset drops the position |
| `MqttIncomingPublishService.drain` walks all unacknowledged messages while a receiver is blocked, and the blocking API requests one message at a time | That a message costs constant time | A backlog of 200,000 took 25 s, and a second run had saved 86,000 after 40 s | A receiver that never blocks: 6 to 13 s, including start-up, on a loaded machine |
| That class counts an earlier connection's messages against the receive maximum | That a reconnect starts with an empty window | With a full window each reconnect ended in `RECEIVE_MAXIMUM_EXCEEDED`: 883,000 duplicates in that second run | After that disconnect, the source reconnects once all is acknowledged |
| `MqttSession` and `MqttSubscriptionHandler` subscribe again after the broker has lost the session | That the session persists | The queued readings were gone without a word | A warning |
| `fsync(2)`: a file's name needs a sync of its directory | Token and key files had none | A power loss could bring back a revoked token (read, not run) | The directory is synced |
| PromQL's `or` drops the right side's series that have the left side's labels | That it adds them | An idle HTTP series hid an owner's `invalid_field` from its alert | Each side is filtered first; the rule test fails on the old rule |

Some reconnects remained with backlogs of 200,000 and more. We guessed that packet ids wrapped, and halved the receive
maximum: that was worse, with 3.1M duplicates. A raw client with a window of 10 then showed that mosquitto 2.0.11 sends 10 more
messages for one acknowledgement. 2.0.20 sends one, and the same backlog had no duplicate, so the window is 65,535 again.
The library did not announce that value; see [The worst gaps](http-ingest.md#the-worst-gaps).

Both source tests now run over TLS with a password, MQTT also with a client certificate. They check the message for a wrong
password, authority, host name and file. `mqtts` had accepted only the JDK's authorities, with no option for a private one.

## Read and found right

| Subject | Checked |
|---|---|
| Files | A replacement is write, fdatasync, atomic rename, directory sync. A spare segment's name is synced before its use. A failed sync stops the node, and recovery rewrites the last batch, so pages that a failed fsync left clean are not trusted. Linux reports a write-back error only to descriptors that were open at the time, and each job writes and syncs through one |
| Netty | Each output buffer is written or released once. Frames are handled inside the read, so a flood waits in the kernel. The water marks only change `isWritable`, so the limits are ours. A decoder is called again while it consumes input, and passes its unread bytes on when it is replaced |
| Vert.x | A request's chunks are unpooled copies, so they may be kept. A ping or pong calls `fetch(1)` |
| TLS | Diallers verify the host name, a node's stated name must match its certificate, and a token is never sent in plain text |
| Kafka | Offsets are committed only below the first unanswered record. Partitions are assigned, so no rebalance or poll timeout applies |
| MQTT | Manual acknowledgement after all results, which the library sends in order and only on the message's own connection. The receiver precedes the connect and is never cancelled. The host name is verified by default |
| Rules | `core.rule` does what `docs/rules.md` says, which lacked one case: an expired command also restarts a hold |

## Left open

- The binary port's limits were per connection, so many authenticated clients together could exhaust memory.
  `ClientConnections` has since added a total.
- The Grafana dashboard has not been opened in Grafana, which was not available. Its 15 queries were run in Prometheus against a
  nine-node cluster: each returned series with its legend's labels. All ten alert rules evaluated without error.
- A Kafka source sees a new partition after up to 1.5 s, and its feed does not cover that partition meanwhile.
- With the serial collector of JDK 25 the old generation grew at every promotion, with no full collection: 400 MiB were live
  and 1,276 MiB used after 40 s of HTTP load. That is one reason for G1.
