# Blocked events took the whole buffer (clients-1, clients-11)

**Found by** the clients tester, a model.

**Symptom.** A Java writer stopped saving for a healthy site: while meters were frozen in an interrupted move, or after a backlog
for 30 unreachable partitions.

**Cause.** Events of frozen sources circulated between the locator and the lane of an owner that kept answering, so no limit for a
stalled route applied. For partitions, the dynamic threshold was checked only at admission: those that fill in turn each take a
share of the rest.

**Fix.** Once an event has been refused for 0.6 s, only the oldest event of its source is retried, and the others wait in
`DeferredEvents`. Events that no owner takes are admitted only while a quarter of the buffer is free. A partition fills for 0.6 s
before it counts as stalled, so that is not enough: below an eighth, the router evicts the last batches of the fullest stalled
partition.

**Cost.** The buffer holds at most seven eighths of its size for unreachable partitions. A deferred source needs one more round
trip when its move ends. An accepted event can get `OVERLOADED` later, also after an attempt whose outcome is unknown.

**Tests.** `RouterBufferTest`. Without the fix all three cases fail on the healthy source's latency.
