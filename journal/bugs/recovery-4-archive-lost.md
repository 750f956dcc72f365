# Every new epoch deleted the change archive (recovery-4, history-3)

Found by the recovery and history testers, both models. After a move or takeover of one site, a takeover of another brought moved meters
back empty.

**Cause.** Copies held only data partitions, so the catalog of a new epoch started empty.

**Fix.** Each copy has one more checkpoint, with the archive, taken after the partitions'. Its content names its file, so an unchanged
archive is not transferred again. While a move is pending, no archive write is acknowledged. If the catalog is down, a standby keeps its
last archive and still copies the partitions.

**Cost.** Standby and backup manifests have version 2; older ones open, without an archive. The first copy after a topology change transfers
the whole archive, up to 32 MiB. The effect of that on the lag was not measured.

**Tests.** `EpochStartTest.theChangeArchiveSurvivesANewEpoch`. On real processes, `recovery/moved_meter_archive_lost.py`,
`recovery/move_site_drops_archive.py` pass.
