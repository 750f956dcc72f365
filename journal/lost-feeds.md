# Lost feeds

## Problem

A proof had one time. One slow gateway therefore made a whole region stale, and the way out, dropping a feed from the proof once its meters
were silent, left the region fresh for ever with frozen values.

## Decisions

- **Two times, and counts in the row.** The reader sees by itself that some feed has expired, but not its share. Shares must be summed across
  partitions, so they go through the log. A quantile of the feed times in each proof was rejected on paper: quantiles do not combine.
- **An unlogged feed caps the owners' time** at its own proof plus 0.9 s. Otherwise an owner that fails just before it logs the loss leaves a
  proof that holds until 2.1 s, and each further failover restarts the timeout. With the cap, the bound is 1.9 s for any number of feeds.
- **A new owner gives no proof until each feed has confirmed or is logged as lost.** It waited 1 s for that, so a small feed that died with the
  owner made the region stale. It now waits until 0.6 s after the last entry, before the readers' proofs expire. Logging each feed's proof would
  allow the full second, for more entries; that was not built.
- **Rows that are stale by their counts get their own WebSocket group**, whose `time_ms` is the feed's. A client written for 0.1.0 then shows
  the right status without the new members.
- **`tieline ingest` is no feed**, since an interrupted upload would leave views stale. `tieline load` stands for gateways, and stops like them.

## Wrong guesses

| Guess | What showed it | Now |
|---|---|---|
| A reader may keep its earlier feed time while the new proof has none | Simulation: a feed that had never confirmed took a meter, which read fresh for 1 s | Only for a feed that a former owner knew |
| Any unexpired proof may restore a feed | One feed with 2M meters alternated for 90 s: each change of status touched every meter, and delayed the next proof | A proof of up to 0.5 s, or 2 s without an expiry |
| A proof without the owners' time cannot have a new feed | Seed 9105558: an owner that had just been elected imported a meter. Its other feeds had not confirmed, so readers kept their feed time, which did not cover that meter | A new feed ends the retained feed time in every proof |
| A router may resend any unanswered confirmation to a new owner | Seeds 9430607 and 9441882: one from 1 s before, which other nodes had superseded, made a healthy HTTP feed lost at a planned transfer | Only those of the last 0.3 s |
| A router's map tells it in time that routes are outdated | A client polls its map once a second | The importing owner's tokens say so too |
| Every reading of a moving meter can hold back its feed | A move that waited for a cut site made the near side's views stale, against P6. Without that wait, and without the checker's exemption for such readings, 8 of 600 seeds understated the feed age | Only the importer waits, for 0.4 s. A meter that is frozen for a move is outside its feed's proof |

Marking a frozen meter as unreachable in the replicated state would close that last gap by share, like a lost feed.

## Proofs that outlived their rows

Readers and parents keep a proof while a new owner has none. Reading the code showed three ways in which a later row is not covered by it, and
directed tests reproduced each; ground-truth seed 60000139 then showed the first.

| Case | Rejected | Now |
|---|---|---|
| An input's site is rolled back | Lowering only the parent's proof: its readers and its successor keep theirs. A new history at the parent: partitions that link each other would alternate for ever | The parent logs each input's history id and retention |
| A feed takes a source just before a failover | Treating only new feeds so: an existing feed can be further behind than the source's former one | Each join is numbered in the replicated state, until a tick logs a later confirmation |
| A parent fails over just after such an input's row | | The logged retention |

The cost is a `degraded` view, until the next confirmation, if a failover follows a join within about 0.3 s. 2,400 new seeds passed.

## A move restarted the timeout

Ground-truth seed 75653206: a feed stopped, its owner changed before logging the loss, and three of its meters moved. Without a proof, the
transit feed counted as new, and got a full second at the freeze and again at the import. It now keeps its feed's deadline, and the export
carries the elapsed time. Marking it as lost at once was rejected on paper: healthy feeds would be stale after a planned transfer.

Open, from reading the code: the exported times are not logged. If the importer fails over before the commit and has no other source of the
feed, the timeout still restarts at the import.

## A look-up in flight held back the local site

History seeds 75730781, 80011927 and 80013698: a topology change discards a look-up's denials, but an attempt in flight was not repeated until
it ended. While it waited for a silent site, its events held back the feed in the healthy one. Such an attempt is now replaced at once.
