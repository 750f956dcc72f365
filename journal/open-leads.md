# Unconfirmed leads

The testers, all models, saw these once or read them in the code. None has a script, and later fixes may have removed some.

| Tester | Evidence | Lead |
|---|---|---|
| record | Code | A replay as backfill cannot restore `overload_count` |
| gateways | One run | Paused Java clients kept every binary connection slot for over 80 s |
| takeovers | Code | A move needs two of the next standby's three candidates, so two dead nodes in a large site may refuse it |
| peers | One run | In a readdressed cluster with one empty disk, `add-node` timed out through that disk's site, and succeeded through another |
| readings | One run | After the upgrade, resends of earlier readings from stopped and boot-relative clocks get `expired` |
| commands | One run | With node restarts, 2 of 150 rules with a hold of 14 s did not shed within 20 s |
| retest | One run | `/v1/rules` had an empty list a minute after `rules apply`. The answer may have been flagged as incomplete |
| retest | One run | During a cut, one invalid reading of an unreachable meter delays a feed's reply from 0.1 s to 1.1 s |
| audit | One run | After a takeover, a stale region behind a stopped feed has a null `feed_age_ms` |
| audit | One run | A takeover lost 19 s after a forced recovery of the standby site, on saturated cores |
| audit | One run | `data_lost` was reported after two takeovers during a move, although the final counts were exact |
| recheck | One run | Emptying a force-recovered node, as the status advises with a warning, leaves no loss report |
| recheck | Code | An aborted `topology apply` archives an edit under a version that is used again, so `RemovalLister` may list no earlier removal |
| recheck | Code | `exceedsCounterRate` rejects up to 60 s of readings of a meter whose reboot skips sequences and sets its clock back |
| platform | Code | A reported loss has no metric or alert. The certificate metric ignores the authority's expiry |
| holds | One run | After a rollback that lost two moves, dark meters are held and block their rules |
| holds | One run | A renamed HTTP gateway that restarts takes its former name, and vouches for the other gateway's dark meter |
| brokers | One run | The MQTT source fails with an Ed25519 key, a `localhost` that is only IPv6, or mosquitto's `mount_point`, as a99bac65 does |
| brokers | Code | A broker's unannounced `message_size_limit` below 64 KiB may refuse every deferred batch |
| copies | Code | If each holder has a different damaged file after a site's loss, `StoredCopy.verifyCopy` makes both discard their whole copies |
| copies | Code | `hasNewerCopyThan` prefers a slightly later full copy to a partial one whose other partitions are minutes newer |

Failures that the developers, also models, saw and did not trace:

- `verify cluster` on shared cores reported 202 `SLOW_REPLY` and 156 `SLOW_HEAL` on 34799a18, and `FALSE_STALE` in another run at a load average of 60.
- A full `bench backfill` on 8 cores ended with too low a `reading_count`. Its generator did not resend `OVERLOADED` readings; it now does, but that size was not run again.
- In `ReconciliationTest.theOtherMetersOfALostChangeGetTheirOwnersWhileGatewaysRun`, one count is 2 below its acknowledgements, probably from the destroyed site.

From the developers' reading:

- A step of the median clock above 3 s between two quick elections makes the meters silent until they report.
- A meter that is removed and added again while an MQTT source defers its readings gets them. With two sites down, deferred readings can wait for both.
- After an application's rollback, `topology apply` and the sources do not use a refused setting's former value.
- A step back onto used identities whose digests are gone may hide more than three requests.
