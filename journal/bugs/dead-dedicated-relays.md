# Dead dedicated relays were never replaced

A model found it by reading, before a release had dedicated relays. If all three relays of a partition or a client were dead, its links stayed stale, however many owners were healthy.

**Cause.** The catalog replaces only nodes with replicas. It takes slow and dead nodes out of the dedicated relays, but not below the minimum, so that a site does not change between two layouts.

**Fix.** If all three choices are in the map's `slowNodes`, the third becomes another node of the site.

**Test.** `DedicatedRelayTest.ownersRelayOnceEveryDedicatedRelayIsDead`.
