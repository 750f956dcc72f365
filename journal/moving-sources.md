# Feed proofs of moving sources

**Problem.** A source that was frozen for a move refused readings while its feed kept confirming. Its views read `fresh` with old
values for up to 6 s. Ground-truth seed 20699 and `verify cluster` with `split_partition` both showed it.

| Option | Result |
|---|---|
| Refused readings hold back the whole feed | Correct, but a move that waits for a cut site makes every view of that gateway stale |
| Count a frozen source as unreachable at once | Every move changes values, and the feed age is still understated |
| A transit feed for each feed (chosen) | Proof groups, expiry, counts and rules apply unchanged, and the common reading's path is untouched |

A transit feed starts with its feed's proof and is never confirmed. Its sources return when the feed confirms a token from after their
release. Such tokens carry an import number, on which a router discards all that it knew about routes, refusals and absences.

**Wrong guesses**, both found by reasoning. Ending the transit at the source's first saved reading fails if a later refused reading is
still in flight. Waiting until the gateway has no pending event at all never ends while it is cut off from any site.

At first an imported source had no proof, so each move degraded its views until the next confirmation. `verify cluster` found them not
fresh for 1.2% of the healthy time, against a limit of 1%. The coordinator now carries the proof's age to a token of the new owner. That
exposed another error: an old imported proof lowered the owners' time, so readers retained their earlier feed time too.

A transit feed reports no wall-clock estimate, because a reader replaces an estimate with the feed time that it retains, which is from
before the import.

## A look-up at a lagging follower

Any replica answers the first round of a look-up. A node that reached only clients kept returning the former partition after the release.
The router took that partition's refusal for a move in progress and confirmed the feed. `MovedMeterFeedAgeTest` showed a `fresh` meter with
a feed age of 97 ms, 470 ms after its last reading.

A tombstone now answers `DEPARTED`, and such a reading holds back its feed. If the next look-up returns the same partition, the route stays
outdated and the retries are delayed. That left the first reading on such a route uncovered, and the opposite error: a follower in the new site could deny
having the meter, which releases the feed there.

| Option | Result |
|---|---|
| A follower answers for 200 ms after a heartbeat | The heartbeat may itself be old, and a move can be faster |
| Only an owner answers, with a proof younger than an election timeout (90e780cc) | Covers both errors in the least code, but five look-up tests failed. Overloaded nodes lose their proofs, so 60 gateways that started together never located 180,000 ids |
| Any replica may name a partition, but the route holds back the feed until an owner confirms it. Only owners may deny (chosen) | Owners are asked only after 100 ms of a site's silence or an incomplete round, and only for a feed's waiting events |

## Seven seeds with a low feed age

Traces of the router showed no wrong confirmation, which was the first guess. Printing each copy's proof did: five views had no feed time at all.

- Edits, snapshots and rules publish rows, but only the owner's progress step regrouped them, and under a backlog that step waits for up to 150 ms. A view
  that had just gained a meter kept the proof of its former feeds. Every publication now regroups. That fixed four seeds, and delayed a fifth.
- A reader kept the feed time of an earlier proof whose owner time was 1 ms newer, although the row had since gained an older feed. A proof's own feed
  time now wins. That fixed the other three.

## A meter that a rollback duplicates

If the gateway keeps its route, the restored copy is held and its view is not `fresh`; `MovedMeterFeedAgeTest` checks that. In a simulation in
which the gateway then restarted with the same feed name, it found the restored copy. The other copy's transformer read `fresh` with a feed
age of 178 ms, without that meter's readings, until the meter turned silent after 6 s. Neither owner knows of the other copy, and a look-up ends at
its first match. [Reconciliation](reconciliation.md) has the fix.
