# Resource limits

In 0.1.0 each connection and request had a fixed limit, and nothing bounded their sum or compared it with the heap or the
file limit. Single runs on loopback, three nodes, on a busy machine:

| Input | 0.1.0 | Now |
|---|---|---|
| 128 MiB heap; bodies of 2 to 15 MiB, six at once, known and unknown meters | `OutOfMemoryError` already with 2 MiB of unknown meters | Up to 5 MiB served or 503; 10 MiB gets 413 |
| 1 GiB heap; 200 WebSockets with 40,000 links each | 855 MiB live, and the next POST got 503 | 185 MiB live; 162 sockets closed with 1013, and the POST got 200 |
| 560,000 Java links, one node killed; 3 GiB heaps | 224,000 to 472,000 live during the next 20 s | All live at the first check, after 2 s |
| The same with 1 GiB heaps | Not run | 514,928 live and 45,072 with an error, while a copy was charged 600 B |
| 800 idle connections, 256 descriptors | The node exits | It keeps saving; with TLS and 512 descriptors it used 285 |

## Memory

Each kind of client-driven state gets a share of the maximum heap (`HeapShare`), and is charged before it is allocated. The
alternative, refusing work when the collector reports a full heap, was not built: it reacts after the allocation, cannot tell
which client to refuse, and cannot be simulated. The shares add up to more than the heap. A sum below 100% would refuse ordinary
load on small nodes, so they have a [common ceiling](bugs/known-28-heap-ceiling.md) instead.

A body's bytes are the smaller part of its cost: a parsed reading takes 64 B, and an id that is being located over 200 B.
The event buffer therefore reports each growth, and the router's buffer and caches have shares too.

A link is charged to its connection, and its copy once for all links. Charging every link the full price would admit a
fourteenth as many subscribers of the same views. The first estimate for a binary link with its own copy was 690 B; the run
above measured 940 B.

Closing the connection at the limit caused the endless reconnection: each new connection subscribed everything again. A single
link is now refused, outside the credit window, so that the publisher stores nothing for it.

## Descriptors

0.1.0 counted a binary client only after its handshake, and Vert.x reports a TLS connection only after its own. Both ports now
count at `accept`. On the binary port a peer looks like an idle client until it has spoken, so refusing the newest socket would
lock peers out. The oldest socket without a handshake is closed instead.

## Sizes

`Connection.send` throws above 4 MiB, which stops the process. Three paths let a client choose that size: a look-up batch, a
request that a node forwards with a longer header, and a failure message that quotes the request. Ids are now bounded where
they enter, an oversized control request fails its own callback, and messages are truncated. The exception stays, because a
closed connection would turn a bug in replication into a silent loop.
