# The ingest path

## Batch format

A batch is decoded on three replicas, so decoding and bytes cost three times and encoding once. Varints would branch per
value and need a full pass to validate before logging. Frame-of-reference columns have a layout that follows from seven
headers, and decode with one masked load per value. Only these are in the product; a later microbenchmark
[compares them with varint rows](gains.md#ideas-that-were-built-in-from-the-start). With three application fields and random
handles, on a loaded machine:

| Events per batch | Bytes per event | Encode | Decode | Range checks |
|---|---|---|---|---|
| 300 | 13.1 | 21-25 ns | 7-9 ns | 3-6 ns |
| 4,096 | 13.0 | 16-18 ns | 7 ns | 3 ns |

A Java client with one writing thread used 141-269 ns of process CPU per event, at the 1.2-1.9 million a second that three
nodes took on a machine with a load average of 50. Its own limit was not measured.

## Finding the owner

The first plan was a timeout per batch: resend to the next replica. It has to be below 300 ms for failover and above any
commit on a slow link, and each wrong guess doubles the load on an overloaded owner. Instead, after 150 ms without progress
the router asks all replicas who owns the partition, every 50 ms, and leaves its batches where they are until another node
claims it. In the simulator, writes resume within 80 ms of the election after a kill, a power loss or a pause, in order;
an owner with a 4 s commit gets no duplicate.

## One cut site must not stop the others

A single bounded buffer fills with events for the cut site. Fixed shares per partition waste most of it. A partition may
hold as many events as the buffer has free (the dynamic threshold of shared-memory switches), so with n dead partitions
1/(n+1) stays free. A full queue blocks the writer only if its owner made progress in the last 600 ms; otherwise the event
is refused.

## A stream per HTTP request

Sharing batches between requests would save log entries for tiny requests, but needs expiry per event. With a stream per
request the deadline is `close()`, and frames are still shared.

## Outage and backfill

Two sites of three nodes, 200,000 meters with timestamps as sequences, two gateways that each write to both sites. One
stopped for 60 s, then sent live readings and its backlog. One run, at a load average of 30-50.

| | |
|---|---|
| The stopped gateway's transformers | stale after 1 s, degraded after 6 s, fresh within 1 s of its return |
| The backlog of 3,031,200 readings | saved in 3.1 s; none expired |
| The other gateway's transformers | fresh in all 389,600 reads; highest age 302 ms, about 160 ms before the drain |
| Sum of the regions' `reading_count` | equal to the saved results |
