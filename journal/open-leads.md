# Unconfirmed leads

The testers, all models, saw these once or read them in the code. None has a script, and later fixes may have removed some.

| Tester | Evidence | Lead |
|---|---|---|
| record | Code | After a takeover or rollback, a restored last gasp is a known zero once its feed confirms, although the supply may have returned in the lost interval |
| record | Code | A replay as backfill cannot restore `overload_count`. `feeds retire` during a move misses the staged imports |
| record | Code | A takeover within 120 s of a cancelled `move-site` underestimates the outage |
| gateways | One run | Paused Java clients kept every binary connection slot for over 80 s |
| backups | Code | `CheckpointStore` refuses an upload above a sixth of the heap, but creation has no limit, so a backup may not restore onto equal nodes |
| backups | Code | A backup that overlaps `rules apply` can hold parts of both files. Restore and takeover do not check that the application version can load the checkpoints |
| backups | Code | `PacedDownloader` reads 256 KiB per round trip, so a checkpoint of 25 MB at 80 ms exceeds the standby's 15 s |
| handles | Code | A later CSV header with only one known name is rejected as a row, and the rows below it are read in the first header's order |
| takeovers | Code | A move needs two of the next standby's three candidates, so two dead nodes in a large site may refuse it |
| peers | One run | In a readdressed cluster with one empty disk, `add-node` timed out through that disk's site, and succeeded through another |
| peers | Code | Configurations from a99bac65 store demoted voters as learners, so they lack the protection of storage-2 until they are promoted or removed |
| readings | One run | After the upgrade, resends of earlier readings from stopped and boot-relative clocks get `expired` |
| readings | Code | Backfill with a higher sequence and an earlier timestamp leaves a last gasp a known zero. `ConflictRecord.extendBounds` never shrinks |
| commands | One run | With node restarts, 2 of 150 rules with a hold of 14 s did not shed within 20 s |
| commands | One run | After a cut, the MQTT source warned of 22 missing sequences, although none was lost |
| followups | One run | The status is healthy while every armed rule is blocked by `restored_from_backup` |
| followups | Code | `skip-verification` of a hosted site also skips its host's witnesses, and `skippedWitnesses` is never cleared |
| retest | One run | `/v1/rules` had an empty list a minute after `rules apply`. The answer may have been flagged as incomplete |
| retest | One run | During a cut, one invalid reading of an unreachable meter delays a feed's reply from 0.1 s to 1.1 s |

Failures that the developers, also models, saw and did not trace:

- `SequencePropertyTest` seed 76 gives a true resend `expired`. CI runs 60 seeds.
- `verify cluster` on shared cores reported 202 `SLOW_REPLY` and 156 `SLOW_HEAL` on 34799a18, and `FALSE_STALE` in another run at a load average of 60.
