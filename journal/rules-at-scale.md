# Rules at scale

**Problem.** A rule on every transformer was refused at 1,000 per partition. With 10,000 in a site, each published row evaluated all of them, and
when all fired, regions were stale for 6 to 11 s, the last command came after 16 s, and one receiver got 6,259 connections. Nobody could stop a rule without removing it.

## Where a wildcard lives

| Option | Verdict |
|---|---|
| `rules apply` expands it | Misses views that are added later. Not built |
| A state exists only once its view has decided | Saves the entry's work, but needs a second kind of revision, and a topology edit would reset young holds. Not built |
| **Each partition has the definition, and creates a state per view when an entry changes the rules or the topology** | Chosen. Moves, renaming and unrestored sheds use the code of ordinary rules |

Creating 1,700 states took one task of 94 to 199 ms in a cold process. That is once per `rules apply`, and was left.

A new partition, or one in a site that was cut off, must get the definitions and the inhibits without a client. So both are a *policy* whose merge is commutative.
It is sent to all partitions, travels with each moving rule, and is offered to a random partition twice a second. A cluster without either sends nothing.

An inhibit has a random id, and a release names the ids that it saw. With the last writer winning, a release on one side of a cut would have ended a later inhibit from the other.

The simulator found that this spreading defeats a refusal: a file that renamed an inhibited rule to a wildcard was refused by one partition, and arrived there from the others. The client now checks first.

A partition does not know the ancestors of its views. Hashes of them as view parameters would have changed every stored topology. Instead the owner of the `below` view lists the views
every 2 s, and puts their hashes into the policy. A listing can miss a moving view, so a view leaves only after two.

## Where the time went

One site of three nodes with 500,000 meters at 250,000 readings/s, 10,000 views and a hold of 2 s, on ten cores of a shared machine. One node owned all six partitions.
These figures are indicative; each row adds to the one before, and shares are from stack samples of the loops.

| Change | Idle rules, of a core | All fire: stale | Commands, from the overload's start |
|---|---|---|---|
| Bounded tasks, changed views only, incremental hold entries, 64 open requests | 8% | 2.1 s | 9 to over 12 s |
| A flat record per watch filters versions; recorders for only 64 small views; holds stay encoded on followers | 9% | 0 | 6 to over 12 s |
| Views without a hold are marked in a bit set, and checked at most every 100 ms; a precheck replaces the scans during a hold; a backlog's share grows with the loop's turn | 0.8% | 0 | 5 to 11 s, 91% by 9 s |
| A hash index of the states; a baseline without an object per meter; confirmed holds do not wait for a pass | | 0 | 5 to 8.3 s |
| Scans queue behind evaluations; no thread per command. In this run three nodes shared the partitions, so the gain is not the change's alone | | 0 | 5 to 7.4 s |

- The first idle check read each watch and its row, which cost a few cache misses. The flat record still cost three per published row. Only the bit set stays in the cache.
- A scan of 50 meters takes about 70 µs in newly compiled code, and a hold had up to ten. The precheck reads two words per meter, and leaves two scans. It also looks for unproven readings four times as often as the scans did.
- A fixed slice of 25 scans per task was a wrong guess: under load a turn of the loop takes 25 ms, which limited a node to 2,000 scans a second while it had idle time.
- Requests wait in the dispatcher and not in the HTTP client's pool. There they could have been sent after an expiry, an inhibit or a change of owner.
- Vert.x pools connections by host name, which sent every attempt to a name's first address until the name was removed from the key.

On a machine of its own with 32 cores, 2M meters and 40,000 views, the build of the second last row was worse: regions were stale for 1.5, 4.1 and 5.5 s, and the 12 nodes used 22 cores, against 6 when idle.
In the local run the compilers used as much CPU as the loops, because none of this code had run before. A budget that grew with the loop's turn also lengthened the turn, so the last row has a fixed one.

Without a recorder, a frozen spike can restart a hold that did not need it. The simulator runs half of its seeds with the limit of 64 lowered to 0 or 1.

## All 40,000 at once

`bench rules` replaced the outside driver. Local figures are from one site of three nodes on three cores of a shared machine, and are noisy.

| Change | Measured |
|---|---|
| None; 2,000 views, beside other work on those cores | The last command after 8.4 s. The webhook client's thread took 0.29 ms per command, nearly half of it in the interpreter |
| A node with 500 armed states posts 2,000 samples to a temporary loopback server | 0.11 ms per command |
| The precheck waits for as many sources as the hold's first margin needs. A rising load starts its hold without any margin, so the scan at 90% failed, and its retry waited for its turn | 7.0 s with both changes and without the other work. Their shares were not measured apart |
| Both, with 40,000 views on 32 cores | No stale read in three runs; the last command after 8.1 to 8.2 s. Earlier placement and checkpoint changes share the credit |
| A hold whose sources the precheck found proven keeps its start while its first scan is queued; 3,000 views | 7.02 and 7.19 s, against 7.19 and 7.35 s. That is within the spread, so it was not worth an exception in the proof, and the next commit reverted it |

In those three runs the last 400 commands of all 12 partitions arrived within 20 ms, at 24,000 per second: the benchmark's receiver had one thread. It now has eight.
One run with those had its median at 6.6 s and its last command at 7.7 s, but a lag of 1.2 s and 162 stale reads. Its host also made the processors wait for 17 s in all, as it did for 23 s in an earlier run without a stale read. The cause was not traced.
While the rules fire, each costs about 0.45 ms of CPU in all, and the compilers take as much as the event loops.

## Below a region

A region links transformers, so `substation/*` with `below: region/R1` was accepted and covered nothing. The region's events also omitted each substation that spans sites, which no local view links.
Both now start at the local views, and add the parents that the inputs' partitions know from their links between sites. A list of substations in the region's attributes would have changed every stored topology.

## Repeated decisions

A rule whose receiver is down decides again after each expiry. 1,000 such rules replaced the whole audit log in 25 s, by arithmetic. It now keeps the first and the last two of a series, and the event log has all.
