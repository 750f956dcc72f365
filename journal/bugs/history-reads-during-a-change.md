# Reports and filtered followers were wrong during a topology change

**Found by** a tester of the fixes to the event log, a model. Release 0.3.0 has both bugs.

**How it showed.**

- 5 of 763 reports during moves had 42 or 2 meters instead of 22, and as many interruptions too many or too few, without a flag.
- A follower with `view` never got the events of 0.1 to 1 s around the replacement of a transformer, and had no `gap`.

**Cause.** Each owner answers from its own topology, and the partitions activate a change at different times. The views below `view` were cached, or found in the middle of the change,
and the cursor passed the events of those that the scope lacked.

**Fix.** Each reply names the owner's last edit and its pending move, and `TopologyCheck` compares them. A read is repeated for up to 3 s while its scope was found during a change, an owner is ahead of the scope's map,
or a report's replies lie on both sides of a move. After that the report gets 503. The follower goes on, and gets `gap` if the final scope differs, as after an unreachable site.

Setting `gap` at once was rejected, because every replacement would then cost a follower its place. Waiting without a limit would hide outages for as long as a network partition stalls a change.

**Cost.** During a change below its view, a follower's events are later by the length of the change and up to 1 s more, at most 3 s. Followers without `view` do not wait.

**Test.** `ReadDuringChangeTest`.
