# A Kafka source's restart

A restarted source read its backlog in order, and its views were stale until it had caught up.

It now starts at the end of a backlog of 10,000 records or more, and the replay's consumer reads the rest. The committed offset stays at the backlog's start until that is done.
No new proof was needed: the earlier values belong to the former feed instance, so they are held. That is also why a running source that falls behind does not skip.
A last gasp in the backlog is written at the end, because the feed confirms meanwhile, and the meter's next reading may still be unread.

`bench kafka --sites 1 --meters 500000 --seconds 10`, on ten cores of a busy machine, one run each:

| | Fresh after | Backlog, readings/s | Steady readings per CPU-second of the source |
|---|---|---|---|
| In order | 16.3 s | 299,000 | 288,000 |
| Current records first | 4.8 s | 92,000 | 241,000, with a profiler |
| Target | 5 s | 1,000,000 | 1,500,000 |

The backlog became slower, and both speed targets are missed. In a profile of the restart, the second consumer had only 11% of the samples, and the set of reporting ids 13%.
Its limit of twelve unanswered polls was suspected; [Speed of release 0.3.0](release-speed.md) has what followed. In the steady state, `AcknowledgingSites` has 13%, the id look-up 11%,
`findFirstCurrentOffset` 7% and the JIT compiler 14%.
