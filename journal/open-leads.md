# Unconfirmed leads

The testers, all models, saw these once or read them in the code. None has a script, and later fixes may have removed some.

| Tester | Evidence | Lead |
|---|---|---|
| record | Code | A replay as backfill cannot restore `overload_count` |
| gateways | One run | Paused Java clients kept every binary connection slot for over 80 s |
| takeovers | Code | A move needs two of the next standby's three candidates, so two dead nodes in a large site may refuse it |
| peers | One run | In a readdressed cluster with one empty disk, `add-node` timed out through that disk's site, and succeeded through another |
| readings | One run | After the upgrade, resends of earlier readings from stopped and boot-relative clocks get `expired` |
| readings | Code | `ConflictRecord.extendBounds` never shrinks |
| commands | One run | With node restarts, 2 of 150 rules with a hold of 14 s did not shed within 20 s |
| retest | One run | `/v1/rules` had an empty list a minute after `rules apply`. The answer may have been flagged as incomplete |
| retest | One run | During a cut, one invalid reading of an unreachable meter delays a feed's reply from 0.1 s to 1.1 s |

Failures that the developers, also models, saw and did not trace:

- `SequencePropertyTest` seed 76 gives a true resend `expired`. CI runs 60 seeds.
- `verify cluster` on shared cores reported 202 `SLOW_REPLY` and 156 `SLOW_HEAL` on 34799a18, and `FALSE_STALE` in another run at a load average of 60.
