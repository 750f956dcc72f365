# Bugs that the checkers found

Seeds refer to the commit before each fix.

## Simulation

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| `WriteAheadLogTest`, seed 28 | Synced entries were lost in a clean restart, some restarts after a damaged file | Records that one recovery had skipped stayed on disk. Once a snapshot was above them, the next recovery took them for a truncation | Records at or below the snapshot are ignored |
| `verify simulation`, seed 70 of the first 600 | A replica crashed while applying a late reading, after it had installed a snapshot | A source whose gaps were all filled got a block of length 0. The snapshot wrote its used length, the reader did not expect one, and every later source's deduplication state was misread | Blocks have a minimum size |
| The same run, 6 seeds | One power loss made every meter of a partition silent, and for a moment took its feed out of the proof | The owner was back within 300 ms and won the election before the others suspected it. A restarted replica does not know the owner time | For 720 ms, joined voters refuse the pre-vote of a replica that has not joined, and campaign themselves |
| Seed 107160 and about 1 in 3,000 | A site's own views were stale for a moment, with no fault in that site | After a change of the map, an HTTP feed's reply waited up to 400 ms for tokens from another site that was cut off, while its own tokens aged. A leadership transfer then added the rest | Partitions that are not known to have the feed's sources get 100 ms |
| Seeds 114978 and 128651 | Replacing one disk made a partition's meters silent | The catalog returned ownership to the node just after it had installed a snapshot. It had seen no command, so it did not know the owner time | The transfer request says whether the leader has written a command, and then counts as contact |
| Seed 124480 | **An understated age**: 595 ms for a copy that was 5 s old | A client woke from sleep, and a route change published its proofs again with a new wall-clock reading before the next tick had detected the sleep | A proof is anchored at the wall-clock time less any sleep that is not yet accounted for |
| Seed 131827 | A `region_local` view read 4.8 s old for one frame during a partition | Its proof group's number was reused at once by the stale region, which lowered the proof of links that had not yet left | A number is reused only after eight others. Doing so in the caches alone, the first guess, was not enough: the owner reused it too |
| Seed 131339 | Links lost a partition for a second during a drain | The draining node became the owner after the map had dropped it, and links dialled only the map's replicas. With the catalog down, this would have lasted | A replica also dials the leader that its group knows, and forwards for the others |
| Seed 202300 | A planned change of owner made an HTTP feed's views stale | Each node sent its first confirmation to the former owner. A gateway behind a load balancer lost one round per node | A router sends its last confirmations again when it finds a new owner |
| About 60 of 100,000 seeds, such as 1062187 | **Wrong sums and minimums** in an aggregate after a view had moved and its old partition had failed over | A view that leaves becomes a remote input, whose row is the base of later differences. The owner had published that row and the followers had not, so they added the differences to another base | Every replica publishes before it applies an edit |
| About 25 of the same seeds, such as 1006789 | An operator's command never reached a catalog | The catalog's leader was a node that the command's map did not have yet | The command refreshes its map between attempts, also when it looks for a partition's owner |
| Seeds 1004571 and 1002436 | A moved aggregate went back by one reading, at a higher version | Its new owner built the first row from input copies that were older than the former owner's | It is stale until it has a proof from after its arrival. Seed 2098541 then showed a former owner in another site that activated later, so the proof must be from after the release |
| Seed 2057068 | **One overload got two command ids**, 259 ms apart | A decision took the last logged owner time, which an idle partition logs once a second, so the command expired up to 950 ms early | The check in owner time allows for that second |
| Seeds 2098185 and 2020851 | After a split, views were stale for up to 6 s | A feed confirmed only to partitions that its current stream had written to. A backfilled reading that was its meter's newest tied the meter to the feed elsewhere | Backfill adds its partition to the feed too |
| Seed 2040035 | A drain had not finished 30 s after the last fault | Transfers to a node with a stalled disk had raised the retry interval, which reaches 128 s | A drain's transfers are repeated every 8 s at most |
| Seed 3685191 | A partition stayed unreachable after `remove-node` | The command took a group without an owner for drained. The removed node was still its voter and became its owner, which no client could address | A drain waits until every group of the site has an owner |
| Seed 3445174, and 1 of an earlier 12,000 | **An understated age** after a client slept and its wall clock stepped back 11 ms after waking | Only the event loop remembered a sleep, at its next tick, and a snapshot that the application kept never did. The first response was wrong: the fault model excluded every client that had both faults at any time | `SleepDetector`: any thread's read records the sleep, every snapshot refers to that total, and Linux's boot clock counts too. The TypeScript and Python clients already recorded at each read, and now use a boot clock as well |
| Seeds 3140039 and 3710618 | After a split, backfill over HTTP left views stale until the meter reported or turned silent | A moved meter lost its feed until its next reading, so the feed dropped the new partition. A backfilled reading then tied the meter to the feed again, and its reply has no token. The same gap let **a moved meter's view stay fresh behind a stopped gateway**, which the simulator had exempted | A moved meter keeps its feed, and feeds ask all partitions at once when a site's topology version changes. Not attaching backfill to a feed was rejected: it turns a false stale into a false fresh |
| Seed 6402145, once the checks applied after topology changes | A moved meter's readings were not saved for as long as one node's disk stalled | That node's replica still had the meter, and answered every look-up with the old location | A replica that has lacked committed entries for 500 ms answers no look-up. Refusing whenever a replica has no leader was rejected: one dead partition would hold back a new gateway's feed in its whole site |
| Seed 6300830 | An HTTP feed's views were stale after one leadership transfer | The catalog moved the leadership back 250 ms later, and each owner needs new tokens | An owner keeps its partition for 1.5 s, unless its node drains |
| Seed 7502829 | A dark meter was flagged silent over 1 s late | Two stopping nodes passed a group back and forth 70 times, and each term lost one commit's worth of owner time | A stopping node hands a group over at most twice |
| Seed 8003407 | A region that a topology change did not touch was stale in one site | While its owner restarted for the edit, the relay switched to a node that held more pinned views, and then waited 400 ms before it probed the owner again | After such a switch it probes at once |
| Seed 8004798 | A drain made an HTTP feed's views stale | Every change of the map made requests wait 100 ms for all partitions, while their tokens aged | Only a new topology version starts a discovery, and tokens are renewed while a reply waits |
| Seed 9614009 and four others of 156,000, the first run with `force-recover` | **Acknowledged readings were lost**, or the recovered replica never became ready | While the recovered log waited for a slow disk, the replica voted with its old log. The dead node returned, the old group went on, and the recovery then replaced it | The replica ignores its peers until the recovered log is durable |
| Seeds 9305715 and 10008491 | A moved meter's copies stayed stale for ever | A forced recovery raised the former partition's versions to 2^51 after the change was planned, so readers ignored the new owner's rows | An import carries the former partition's version. A recovery between the export and the activation jumps by only 2^29, and the activation makes up the rest |
| Seed 10600707 | A repeated `cluster init` left two cluster ids | The first run's map was in flight from a site that had lost power, while the second found no node with a map | The command asks all nodes twice |
| Seed 11515104 | A view that a topology change did not touch was stale with `feed_behind` | The edit restarted its partition's owner, which voided the tokens that an HTTP feed in another site held | The restarted owner keeps its feeds' tokens and proofs |
| Seeds 9517573 and 10204367, and 3 of 3,300 seeds with only topology changes, transfers and HTTP feeds | One planned change of owner made HTTP-fed views stale for a moment | The gateway's next request carried the former owner's token, so the age reached four intervals of 200 ms, plus the crossings. The two fixes above had only made it rarer | The new owner reads its predecessor's token clock with one request, and dates the old tokens from the time at which it sent that request |
| Review of the simulator's allowances | A move that waits for a cut site would make all views of an HTTP feed stale | A request with a frozen meter waited for its whole timeout, and so did its token. `RequestIngestTest` covers it; no seed did, because the cut excuses those views | A feed's request waits 100 ms for moving meters |
| 1 of 14,000 seeds with only topology changes, transfers and HTTP feeds | After a split, a view was stale until a dark meter turned silent | A regression from the fix of seed 8004798: the feed asked the new partition once, between the new map and the activation | A partition also reports the feeds of its staged imports |
| Seed 910013395, on 2452350 | A dark meter was flagged silent 1.4 s late | A transfer waited 1.4 s for a restarting node, and the leader logged no tick meanwhile. The target, with only a snapshot, counted owner time from the transfer request | The request carries the age of the leader's last command |
| Seed 900007526 on b513346, and 4 of 12,000 focused seeds | A planned change of owner made an HTTP feed's views stale | [Five delays](feeds.md#the-age-at-a-change-of-owner) in the router, the links and the catalog | Each is removed |
| Seed 28313628 | A view that had moved into the reader's own site stayed stale until a cut healed | Only the former owner tells a subscriber that an actor has left, and it was cut off | 500 ms after a topology change, each copy without a later proof is looked up once |
| Seed 27302734 | A repeated `cluster init` left two cluster ids | While the second check waited for the first node, that node passed an interrupted run's map on and lost its disk, so the other answers were outdated | The check is repeated until every node answers at its first attempt |
| Seed 29510697 | **A fresh region counted a moved meter twice**, with `region_inputs=substations` | The change skipped a site that had just come back. A substation there kept its version and its old row until its transformer's site activated, while the region already had the meter from another substation. The region's new proof needed to be later only than its own activation | A view expects no existing version of a skipped input that links a changed view, so it is stale until the repair |

### Limits of the design that it showed

- **Silence can be flagged late after overlapping faults** (7 of 2,500 seeds). A new leader counts
  owner time from the arrival of its predecessor's last frame. If that frame waited in a
  retransmission or in a paused process, the wait is lost. The values and their age stay right. The
  check now starts the silence timeout anew after such faults, and stays exact after crashes.
- **A wall-clock step of more than a minute on an owner** makes all meters silent until they report,
  if a failover to a recently started replica follows. That replica cannot tell the step from an
  outage, and takes the safe side.
- **A moving meter is outside its feed's proof** (5 of 1,000 seeds). Its unacknowledged readings do not
  hold back the feed, on purpose: a move can wait for a cut site. Acknowledged readings are unaffected.
  Its silence is also flagged late by the time that its state took to travel (1 of 100,000 seeds).
- **An HTTP feed that writes across sites has little margin.** With 80 ms round trips and a planned
  change of owner its age still passes 900 ms in 1 of 10,000 focused seeds; [Feeds](feeds.md#the-age-at-a-change-of-owner) has the figures.
- **Without a boot clock, a sleep and a backward step of the wall clock between the same two
  readings** offset each other. The two clocks give only their difference, so the fault model
  excludes exactly that. Voiding all proofs at every jump of the wall clock would cover all but an
  exact offset, but a laptop that wakes would then never show an age.

### Faults of the simulator itself

- A bandwidth cap scheduled its whole backlog at once, so the backlog still drained at the capped rate
  after the heal, and a node seemed stuck for 12 s. A capped path now sends one segment at a time.
- The simulated HTTP gateway sent requests to nodes that were not ready, and its feed went stale
  (4 of 100,000 seeds). It now chooses as a load balancer with a readiness check does. Seed 920059763
  showed the rest of that fault: when every node had had a recent fault, it chose among all of them,
  and posted to a dead one four times in a row. Its views were rightly stale. It now falls back to the
  ready nodes first.
- With 16 meters, every sweep fitted in one frame, so the order of rows and proofs could not matter.
  The simulator now lowers the frame limit to as little as 16 bytes.

## Real processes

[The promise check](promise-check.md) has the runs and the details.

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| `verify cluster --tls`, seed 121, and 16 machines | A site stayed down after a power loss; a local cluster never came up | Abandoned attempts each cost a TLS handshake on the event loop, and made the next attempt slow | One handshake per target at a time, off the loop, and reused |
| The next local runs with TLS | Nodes stopped with an exception | That fix started a handshake on a socket that had just closed | Such attempts are skipped |
| 14 of the first 15 runs | Refusals took over 1.5 s | The timeout left 80 ms of slack | Owners get 1.1 s |
| Seed 326 | A restarted local node could not bind its port | The machine's ephemeral range was lower than assumed | The range is read from the kernel |
| Seed 401 | A stale view lost a third of its readings after a move, without the reason `topology_changing` | A missing proof took precedence over the row's mark | The row's reason comes first |
| Seed 2001, after 30 minutes | `cluster status` called a healthy cluster unhealthy during a partition | It compared a cut site's nodes with another site's old copy of their map | It uses the site's own newer map |
| Seed 3002, with TLS | A restarted node's first POSTs took up to 2.15 s | Class loading lay outside the owners' timeout | [A warm-up before the port opens](http-ingest.md#late-replies-of-a-cold-node) |
| Seed 3100, on 16 machines | **A page skipped two meters** during a split | Any replica could answer a listing | [Only proven owners at one topology version](http-ingest.md#a-page-that-skipped-meters) |

## Review of the relaxed checks

Each check that had been relaxed was compared with its promise by a second model instance, which had written neither the
check nor the product. Eight of the thirteen were weaker than the promise, and were tightened.

| Check | Relaxation | Verdict | Now |
|---|---|---|---|
| Simulator: age | A client never both slept and had its wall clock step back | Weaker: it hid a product bug (seed 3445174) | Only both faults between two clock readings, on a client without a boot clock, as the guarantees assume |
| Simulator: stale flag, P6, feeds, pinned views | Off for the rest of a run after any topology change, even a split, which moves no meter to another site | Weaker | Each view has the sites of its current topology. The checks resume 3 s after the change |
| Simulator: freshness during a change | Every site was exempt | Weaker: the docs promise that other views stay fresh | Only views above a moved or edited actor. The first version also exempted every view of an HTTP feed with a moving meter, which hid a product bug (above) |
| Simulator: silence after a clock step | Any step on a node exempted its site for ever, and also turned off the checks of feeds and pinned views | Weaker | Only above 55 s of skew, around a later fault, and not for pinned views |
| Simulator: silence after delaying faults | A site that once had such a fault kept the allowance | Weaker | It ends when the site has settled |
| Simulator: pinned views | Off for ever after two faults overlapped in a site | Weaker | Resumes once no fault is in effect |
| Simulator: a split refused for too few ready nodes | Always accepted | Weaker | Only if the site had a fault during the command |
| Simulator: silence after a move | The timeout starts again at the end of the move | As strict: silence is defined in owner time, and only the moved meters are affected | Unchanged |
| Simulator: repeated leadership transfers | Two within 2 s exempt the site for 2 s | As strict: a single one has no allowance, and ages are still checked | Unchanged |
| `verify cluster`: `topology_changing` | The read was dropped, so it could be fresh, reuse a version, go back, or appear without a change | Weaker: only the sums promise nothing | All four fail. A wrong `meter_count` without the flag also fails when the copy is stale |
| `verify cluster`: start of a stale period | Taken from the read's age rather than from the previous read | As strict: the age is checked against the acknowledgements | Unchanged |
| `verify cluster`: one HTTP thread per set of input sites | | No check changed, and each view is read more often | Unchanged |
| `verify cluster`: a failed recovery ends the run | | As strict: it is a `NO_RECOVERY` violation | Unchanged |

One allowance remains because it is a limit of the product, which the docs state: a moved meter's reading that takes an
outdated route does not hold back its feed.

`TopologyChangeTest` had demanded a fresh view behind a gateway that was cut off. It now has the same assertions with the
gateway on the near side, which the same review accepted.
