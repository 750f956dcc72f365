# Exact identity

## Problem

[0.2.0](event-identity.md) guessed from sequences, pace and seven digests whether a reading was new. On 1.22M modelled readings from 54 meter and
gateway behaviours it lost 200, and rejected 253,941 valid ones. With the readings stored, a duplicate is an equal stored reading. What remained
was where to search, and how to order and age readings without the heuristics.

## Where the verdict is made

Only the chosen options were built; the others were rejected by reasoning.

| Question | Option | Verdict |
|---|---|---|
| Who searches | Each replica, at apply | Replay would wait for disks, and depend on which segments a replica has |
| | **The leader, which logs verdicts** | An all-new batch costs 3 to 5 B |
| A batch with one late reading | Hold it for the look-up | Delays every source in it, and the next batch overtakes it |
| | Defer all of that source's later readings | A replay touches every source, so it delays all current readings |
| | **Log it at once, and the undecided readings in a second entry** | Readings above the marks never wait, and keep their order |
| Unapplied proposals | Wait until they are applied | A busy source always has one |
| | **A ring of their columns, chained by source** | One walk per source and look-up |

The second entry reorders a source's readings. That was nearly a wrong answer: a file with a corrected line and then a new one would show the
correction last, as a certain restart. A reading that a later arrival has passed therefore gets the verdict `OVERTAKEN`, which is no restart.

A proposal can be refused, and apply can refuse a frozen source. Marks that are then too high cost only a look-up. A duplicate of such an event would be a
loss, so every comparison in flight at that moment becomes a retry.

One bug reached main: the store kept an absent generation, and the look-up compared it with 0, so the first resend counted twice. The simulator's
writers always sent a generation; the first test on real processes found it.

## Changes to the reference model

Seconds over seeds 1000 to 1099, without `measured_ms`. Each row includes the adopted rows above it. The last two columns are random mixes of faults on running clocks.

| Rule | Old value live | Not shown | Held | Old live: counter mix | Old live: reset mix |
|---|---|---|---|---|---|
| The model | 1 | 10,033 | 240,411 | 13 | 32 |
| **An unset clock's first reading needs no probation** | 1 | 10,033 | 237,312 | 13 | 32 |
| **On an unset clock, a step of up to 8 counts as stopped** | 1 | 10,033 | 237,312 | 13 | 32 |
| Hold at once; tolerate only 3 s unless the source was live | 0 | 10,397 | 243,275 | | |
| **The same, but a timely reading keeps 6 s** | 0 | 10,168 | 242,460 | 7 | 12 |

- The first rule adds 2% to the time for which an undetectable constant delay is live. Such a clock is never proven.
- The second came from the topology tests, whose timestamps count readings: a burst after a move held those meters for 30 s.
- The model left a source live for 6 s more while it showed a reading that was known to be delayed. Holding at once cost 4 s in the mixes, and removed a state.
- The 3 s tolerance alone took the two mixes to 4 and 9 s, but holds correct clocks after a short backlog. The adopted form raises the old and proven
  time of the mix with arbitrary clocks from 3 to 9 s.
- Distrusting a clock that jumps forward changed neither mix.
- The model holds a clock in microseconds for ever, since its offset never settles; 0.2.0 showed it as live. It is now live and unproven. No modelled behaviour covers it.
- A source that reports only changes keeps its probation across any pause, or it could never complete one.

## Cost

`ApplyBenchmark`, batches of 50,000, ns per reading. One run each on a busy host; the new code ran under the flight recorder, and its parts are shares of that profile.

| | Counters | Timestamps |
|---|---|---|
| 0.2.0 | 238 | 233 |
| Proposal | 69 | 83 |
| Apply | 173 | 166 |
| With look-ups and sealing, which a node runs off its event loop | 721 | 443 |

Apply is cheaper, but the sum is not. The proposal decodes the batch again, and reads the marks in arrival order. The scripted partitions
never complete a seal, so their look-ups read far more unsealed batches than a node's.

## Old formats

The tracker's results depend on the source clocks, and on budgets that sources share. Exact replay therefore keeps both, in the original order of events.
Only the prefetching and the rules' clock errors could go. The tracker is frozen by the first new entry, and its encoding is cached, so a checkpoint only copies it.
