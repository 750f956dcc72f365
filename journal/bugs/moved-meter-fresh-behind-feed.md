# A moved meter was fresh while its feed held its readings

**Found by** a model's record of Java clients' requests on 0.3.0, in 2 of about 94 moves between sites. A second model reproduced it on real processes, by pausing an uninvolved site for 3 s in each move.

**Symptom.** At the end of the move, copies were fresh for about a round trip, with a `feed_age_ms` under 500. They lacked readings that the writer had taken up to 3.7 s earlier.

**Causes.** The router had three ways to confirm a partition past a reading of a meter that had moved there.

| Cause | Fix | Test in `FeedTest` |
|---|---|---|
| A retried reading of a frozen meter holds back its feed only from its latest attempt, until a token reports the release. The router read that bit only when the lane's earlier batches were answered, so an attempt in between did not hold back the token | It reads the bit when the token arrives | `confirmsNoTokenFromAfterAReleaseBeforeTheFrozenSourcesEvent` |
| A reading that a full buffer refused held back only the partition of its route, which could be outdated. No waiting reading caused a verification of that route, so this could last as long as the former owner was stalled | A refusal holds back every site that has not denied having the meter, and starts the verification. The same applies to a meter that cannot be located | `aRefusedEventWithAnOutdatedRouteHoldsBackItsNewPartition` |
| A lagging replica that named the old route confirmed it, even if the destination's site had not answered | Every other site must deny having the meter | `aLaggingReplicaDoesNotConfirmARouteWhileAnotherSiteIsSilent` |

**Earlier attempts.** 84 simulated moves did not show the first cause. It needs the first token after the release to arrive between two attempts, so the test sweeps 50 phases.

**Cost.** With a full buffer and an unverified route, the gateway's other sites wait for one look-up, as they do for a waiting reading.

**Simulator.** The other workloads exempt a moving meter's views. `overload` checks `feed_age_ms` without exemptions, and failed with `UNDERSTATED_FEED_AGE` in about one seed of 80.
