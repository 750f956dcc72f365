# Bugs that the checkers found

Seeds refer to the commit before each fix.

## Simulation

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| `WriteAheadLogTest`, seed 28 | Synced entries were lost in a clean restart, some restarts after a damaged file | Records that one recovery had skipped stayed on disk. Once a snapshot was above them, the next recovery took them for a truncation | Records at or below the snapshot are ignored |
| `verify simulation`, seed 70 of the first 600 | A replica crashed while applying a late reading, after it had installed a snapshot | A source whose gaps were all filled got a block of length 0. The snapshot wrote its used length, the reader did not expect one, and every later source's deduplication state was misread | Blocks have a minimum size |
| The same run, 6 seeds | One power loss made every meter of a partition silent, and for a moment took its feed out of the proof | The owner was back within 300 ms and won the election before the others suspected it. A restarted replica does not know the owner time | For 720 ms, joined voters refuse the pre-vote of a replica that has not joined, and campaign themselves |
| Seed 107160 and about 1 in 3,000 | A site's own views were stale for a moment, with no fault in that site | After a change of the map, an HTTP feed's reply waited up to 400 ms for tokens from another site that was cut off, while its own tokens aged. A leadership transfer then added the rest | Partitions that are not known to have the feed's sources get 100 ms |

### Limits of the design that it showed

- **Silence can be flagged late after overlapping faults** (7 of 2,500 seeds). A new leader counts
  owner time from the arrival of its predecessor's last frame. If that frame waited in a
  retransmission or in a paused process, the wait is lost. The values and their age stay right. The
  check now starts the silence timeout anew after such faults, and stays exact after crashes.
- **A wall-clock step of more than a minute on an owner** makes all meters silent until they report,
  if a failover to a recently started replica follows. That replica cannot tell the step from an
  outage, and takes the safe side.
- **A client whose wall clock steps back and which then sleeps** understates its age until the next
  proof (1 of 12,000 seeds). Both of its clocks are then wrong, so the fault model excludes it.

### Faults of the simulator itself

- A bandwidth cap scheduled its whole backlog at once, so the backlog still drained at the capped rate
  after the heal, and a node seemed stuck for 12 s. A capped path now sends one segment at a time.
- With 16 meters, every sweep fitted in one frame, so the order of rows and proofs could not matter.
  The simulator now lowers the frame limit to as little as 16 bytes.
