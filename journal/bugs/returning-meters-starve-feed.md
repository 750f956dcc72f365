# The return of moved meters delayed the sheds of other transformers

**Found** by a model, in [the storms on 120 servers](../storm-runs.md). The same few sheds came 3.5 to 7 s after their holds, instead of 2 s.

**Wrong guess.** That those transformers moved during their holds. The benchmark's plan is deterministic, so each delay was matched with its transformer's gateway, moves and times:

| Transformer's index | Delay in runs 4, 6, 7 and 8, in s | Gateway | Its overload is complete at | Another transformer of that gateway, dark and moved to another site, returns at |
|---|---|---|---|---|
| 3278 | 3.9, 3.8, 3.8, 3.5 | HTTP | 71.3 s | 70.4 s |
| 16322 | 6.6, 2.1, 5.2, 2.0 | HTTP | 71.1 s | 72.9 s |
| 21518 | 3.5, 4.1, 4.2, 2.3 | HTTP | 72.5 s | 71.6 s |
| 29355 | 5.7, 5.7, 5.6, 5.6 | HTTP | 78.4 s | 79.4 s |
| 34398 | 3.8, 4.6, 5.8, 3.8 | HTTP | 76.9 s | 76.2 s |
| 13230 | 7.4, 4.0, 6.7, 6.6 | Binary | 72.6 s | None; it moves to another site itself, in the change of second 75 |

**Cause.** A moved meter's first reading takes its old route, and holds back the request's token until its new owner has it, two round trips later. The reply gave up on that reading after 100 ms and one round trip for new tokens,
and dropped the confirmation with the request. The meters report in turn for 2 s, so every request had such a reading, and none confirmed. The feed was lost, all of its transformers were stale, and their holds restarted.
The former owner is exempt from that wait only until its next edit, which in a storm comes within seconds.

**Fix.** The reply waits for up to 400 ms while such a reading holds back a token.

| In the simulator, with sites 80 ms apart | Before | After |
|---|---|---|
| The highest feed age of the other transformer | 2,466 ms | 705 ms |
| Its shed, from the return | 6.1 s | 3.9 s |
| The longest reply | 184 ms | 265 ms |

The first simulations had no delay within a site, and the reading was then saved a few milliseconds before the reply. Exempting the partition that has refused the reading would leave the gateway's other partitions unconfirmed.

**Not measured** on the 120 servers. The last row of the first table is not explained by it. That transformer moved between the end of its hold and the confirmation, and its delay fits a restart at the change's end.
In the simulator such a move pauses the hold for 0.5 s, and delays the shed by at most 0.8 s. A longer freeze, which loses the feed or [exceeds the pauses' 2 s](pauses-discard-whole-hold.md), is a guess.

**What remains.** In three storms of 1M meters on 32 cores with this fix, the latest command still came 4.3, 6.0 and 7.1 s after its hold, with a p99 of 2.4 to 2.6 s. Those were not traced on real processes.

**A slow move, traced in the simulator.** One gateway has three transformers, whose meters report every 2 s. A fault starts at 15 or 30 different times of one transformer's overload. The table has the latest command, after its hold:

| Fault | Sites 80 ms apart | 240 ms apart, which stands for a busy cluster |
|---|---|---|
| None | 2.1 s | 2.3 s |
| Its owner loses power | 2.5 s | Not run |
| Another transformer of the gateway moves to another site | 2.1 s | 6.6 s |
| It moves itself | 3.3 s | 8.4 s |
| It moves, and the destination's owner loses power | 3.5 s | 8.2 s |

So a change of owner does not explain the storm's delays, and a slow move of any transformer of the gateway can. The frozen meters' readings stay unsaved for about 2 s, and hold back the feed's confirmation everywhere. The feed is lost, and then:

- For the other transformer it returned after 300 ms. But its meters had turned held, which removes their values from the hold since their last readings, so the hold restarted.
- The moved transformer was stale until its pauses exceeded 2 s.

Both restarts cost the hold and a new confirmation, 4 s. Counting [each source's lowest value](pauses-discard-whole-hold.md) in a failover would cover neither. No fix was built: the first needs a recorder that takes back its subtraction when a feed returns,
and a hold that ignores the samples within a pause, and an error in either sends a command on an old value.

**Test.** `ReturningMeterHoldTest`. Its `aSlowMoveDoesNotDelayTheShedOfAnotherTransformer` is an expected failure.
