# The upgrade changes a source's default feed name

Found by the commands tester, a model, in the fix of connectors-1. Meters that were dark during the upgrade stayed behind the former feed, so their view was stale.

**Cause.** The default name now identifies the broker, and nothing confirms the former one.

**At first not fixed.** These two histories leave the same state in the cluster, whose former format has only a feed's name, and at the upgraded source's MQTT broker:

1. One source wrote ten meters as `mqtt/meters`. Two sent a last gasp, and are still dark.
2. Two sources shared that name, as the former default made them. Those two meters are the second broker's. Their power is back, and their readings wait there for a source that has not restarted.

A source that took the former name over would show a fresh 0 W in the second history, on which a rule can act. One that retired it would show a fresh view of meters whose readings
wait. A stale view loses nothing and sends no command, so only the operator decides. The [upgrade](../../docs/upgrades.md) has that step: pass the former name with `--feed`, or retire it.
A Kafka topic could tell the histories apart only within its retention; that was not tried.

**Fix.** [Adoption](../feed-instances.md) is safe in both histories, because it holds the values. A source named `LABEL@HASH` now adopts from `LABEL`.

**Tests.** `FeedInstanceTest.aBrokerSourceAdoptsFromItsFormerDefaultName` and `connectors/commands_8_upgrade_changes_feed_name.py`.
