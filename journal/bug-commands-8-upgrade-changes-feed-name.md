# The upgrade changes a source's default feed name

Found by the commands tester, a model, in the fix of connectors-1. Meters that were dark during the upgrade stayed behind the former feed, so their view was stale.

**Cause.** The default name now identifies the broker, and nothing confirms the former one.

**Not fixed.** Sources of several brokers may have shared the former name, so one that took it over would vouch for another's meters, which was the worse bug.
The [upgrade](../docs/upgrades.md) has a step instead: pass the former name with `--feed`, or retire it.

**Test.** `connectors/commands_8_upgrade_changes_feed_name.py` is expected to fail. With `--control` it follows that step, and passes.
