# A machine without CPU kept its partitions, and its replica set elected again and again

**Found** by a model, in the storm on 120 virtual servers. A server with 0.9 stolen cores made a region stale for 19.5 s, with 21 elections in its set. Another lost and regained one partition four times.

**Cause.** The catalog and the voters judged a node by its loop's CPU time, and excused any lateness as load that would only move. Ownership returned to a preferred owner that had just stalled.
Each takeover delayed the same five nodes, within an unchanged leader timeout.

**Fix.** [Slow machines](../slow-machines.md).

**Cost.** For 10 s after a change of leader in its replica set, or after silences of over 80 ms, a failed owner is detected after up to 500 ms instead of 200. The node status and the site map have new fields.

**Test.** `SlowMachineTest`, `CpuShortageTest`, three cases of `FiveVoterTest`, `NettyLoopTest`. A quarter of the simulator's `SLOW_NODE` faults now deny a node its core.
