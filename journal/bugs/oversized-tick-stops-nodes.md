# Feed instances made a log entry that stopped every owner

**Found by** two models, one of which reviewed 0.3.0 and one of which tested it on real processes.

**Symptom.** 8,000 lost feed instances with names of 128 bytes were merged or adopted in one tick of 2.3 MB. The owner's node stopped, and so did each successor, which computed the same tick.

**Cause.** `FeedMonitor` wrote a record for every feed into one entry, and `RaftGroup` threw above 2 MiB.

**Fix.** `OwnerLog.isEntryFull` is the one budget for an owner's records: feed statuses, adoptions, merges, proven views and remote inputs. The rest follow in the next entry, at once. An oversized proposal
is refused with a warning, and stops no node. The other proposers were read: holds are limited to 256 per entry, baselines to 4,096 sources and the policy to 1 MiB, and operators' commands are checked on arrival.

**Simulator.** Every sixth seed or so shrinks the budget to 64 to 512 bytes, so that a few feeds fill an entry.

**Cost.** None below 256 KiB of records. Above that, a lost feed is logged up to one commit later for each 256 KiB before it.

**Test.** `OversizedTickTest`.
