# A moved meter was fresh while its feed held its readings (open, not reproduced)

**Found by** a model's record of Java clients' requests on 0.3.0, in 2 of about 94 moves between sites, both during faults.

**Symptom.** At the end of the move, copies of three or four moved meters were fresh for a few hundred milliseconds, with a `feed_age_ms` under 500. They lacked readings that the writer had taken up to 2.7 s earlier. The final counts were exact.

**Suspected cause, from reading.** A retried reading of a moving meter holds back its feed only from its latest attempt, and the meter's later readings wait behind it. The router ends that exemption when it sees the destination's import token,
but `IngestStream.isAcknowledged` looks at the token only once the lane's earlier batches are answered. An attempt that starts in between does not hold back that token.

**Attempts.** About 100 moves on real processes without faults did not show it. Nor did 84 simulated moves in which a third site delayed the release by 2 to 2.9 s, the path to the destination took 60 to 270 ms, and another meter kept
a batch in flight. The simulated meter was stale until its readings had arrived. Nothing was changed, because no test fails.

**Next.** The simulator exempts a moving meter's views until 3 s after the change, so it cannot find this. Check `feed_age_ms` there too, with gateways that are paused and disconnected during a move.
