# History follows the state

## Problem

Once a duplicate means "an equal reading is stored", a source's state without its history counts every resend twice. State travels in five ways: a move or a split, a reconciliation, a standby's copy,
a seed, and a backup. History is about 250 GB a day at the target load, so none of them can wait for it.

## Decisions

**A checkpoint lists its segments, and files follow by name.** A listed file that is missing gives `retry`, and one that no node has gives `expired`. A takeover, a move and a restore therefore
need no protocol of their own, only sources for the store's repair.

**Nodes offer their files; replicas do not search.** The first plan gave each replica a list of extra sources from the map. It failed on paper twice. After a move back, the map no longer names the former
host. And a dead idle node would have postponed the verdict "lost" for ever. The grace period of 60 s for a removed replica's files would also have deleted a site's only history a minute after `move-site`. Now a node
with files but no replica polls the replicas, and deletes a file only when none lacks it. One rule covers former nodes, holders and removed replicas.

**A standby repeats merges.** Copying each listed file would send a reading once per merge level. A merge's bytes depend only on its rows, so a holder builds the same file and compares the checksum. Two details were
needed. The owner merges a segment only after 15 s, or a standby would never see the last input. And merges run after the copy counts, with their inputs recorded in the manifest, because a site's partitions
merge at the same time, which would add seconds to the lag.

**A checkpoint for a standby follows a seal**, and that seal postpones the periodic one. Otherwise the checkpoint repeats four seconds of raw batches on average, or each interval has two segments with half the block length.

**A copy waits for new readings only.** The design says that a checkpoint counts once the standby has every reading up to its index. Taken literally, a new standby has no usable copy for hours. A copy now waits for the segments that
are new since the previous copy and at most 15 minutes old, so it is never worse than the one that it replaces. A first copy waits 10 s at most. The status reports the remainder.

"Never worse" was false at first. A holder cannot repeat a merge of imported segments, yet it released the inputs and fetched the result in the background. A takeover in that time lost a moved meter's whole history
(`HistoryTransferTest.aCopyCountsOnlyWithTheImportedSegmentsAndTheirMerge`). A copy now also waits for any merge that replaces a file of the holder, and makes one attempt at up to 4 MiB of other new segments.
Waiting for every import was rejected: a split imports days of readings, and the lag would grow for as long.

A first copy also counted when its download failed because the site had just been destroyed. It then outranked the whole copy of another holder. It now needs the segments of its last 12 s, and
counts without older ones only while its sources answer.

**Only an upload postpones the verdict "lost".** A backup's lease did too, and the backup waited for that verdict, so a missing segment blocked both until the backup timed out. A model that tested real processes found it.

**The destination pulls a moved meter's history, by saved time.** A cursor over segment ids would not survive the origin's merges. On a second move the unfinished imports travel with the state, so no partition waits for another's import. Equal rows
collapse, so every step can be repeated.

**The origin states whether it still has everything.** After its takeover it has the meter's older readings, but not its last ones, and nothing in its files shows that. Batch numbers do not either, since they are used again. It logs an id when it
freezes the meter; a history that lacks the id reports the whole range as deleted.

**Recent readings move with the state.** The invariant: a state never counts a reading that only the origin's site stores. The export reads what the standby may lack, by the lag that the node last polled, and a
margin for backups. The destination commits both in one entry. The remaining range names the seal that covers it, so an origin that was taken over proves that it has that range, and the import continues.
The price is a disk read while the meter is frozen. Without the exemptions, 300 new seeds each of `triggered-faults`, `site-loss` and `rolled-back-commands` passed; `MovedReadingsTest` has the fixed cases.

**An archived state inherits the readings of the copy that it supersedes.** Removing the exemptions showed a second loss. A meter had moved twice, and both later sites returned to an older backup. Its archived
state referred only to the middle partition, so the readings in the backup were unreachable. Keeping every source's former partitions for ever was rejected for its memory; the reconciliation asks the dropped copy instead.

**An import ends at the time of the freeze.** The first version took everything that the origin had. A reconciliation test then read eight readings twice: the origin had been taken over, had served its obsolete copy after
`skip-verification`, and had saved readings that the moved state never counted. Importing those would also have turned their replay into duplicates.

| Not chosen | Why |
|---|---|
| Leave history in the origin, and look it up remotely | A cut would block late readings of a moved meter for a whole retention period |
| Move only the state, and pull all readings afterwards | The first design. A takeover of the origin then lost readings that the moved state had counted, and their resend was `expired`. Three oracles exempted that, more broadly than the README said, and hid that readings in flight were refused too |
| Keep the meter frozen until the origin's standby has the freeze | Seconds of `retry` for each move, and no move during a cut from the standby |
| Upload a backup's history before the commit | The restore would take as long as the upload |
| Pin a backup's files | A pin exceeds `max_history_bytes`, so the node would evict its newest files instead. A lease retains within the limit |

## A state that counts readings which no site stores

That happens if both sites of a move return to an earlier backup, if the origin does so during the import, or if a move exceeds the limit on included readings while the origin's standby lags.
It was suspected of losing more than the takeover announces. `MovedReadingsTest` runs each case, the first in three orders: every reading from before the printed time is stored, and a replay from that time makes
the counts and the stored readings exact. So the move loses nothing that the takeover would not have lost without it. A *first* delivery of an older reading of such a meter is
[stored but not counted](takeover-history.md#a-reading-below-the-marks), because the lost readings may have had any key.
