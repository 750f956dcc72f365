# copies-1: a gateway's own timer hid a current series

**Found** by the copies tester, a model. After a step back or a counter reset, 20 of 20 readings got 200 and none was shown, for a 3 s meter whose gateway posted every 2 s.
Other schedules hid up to 11 requests.

**Cause.** `PaceCounter` limited the error of each interval to 40% of its duration. A request's last reading can have waited for a whole reporting or posting interval, whichever is shorter.

**First attempt.** The fix of [holds-3](holds-3-alternating-intervals.md) covers errors that alternate. With it, 7 of 17 schedules still hid up to 8 requests.

**Second attempt, undone.** Three samples with unused identities are also current if their delays lie within that waiting time, plus 25% for jitter.
Possible resends keep the narrower tolerance, so a step back onto used identities whose digests are gone can still take more requests to detect.

**Cost.** By calculation, a backlog of one reading per request that is in no gap and not sent as backfill is rejected at about 0.6 to 1.6 times its pace, instead of 0.6 to 1.4. The tester of this change, a model, then showed that one pause made a backlog at 2 to 10 times its pace current: its 15 later readings were rejected
(second-2, `views/second_2_paused_backlog_rejected.py`). A broker source would skip those, while hidden readings are at least counted.

**Partial fix.** `DelayRange` requires the delays to stay within 1.25 reporting intervals for six intervals, or for three of equal duration. A backlog at twice its pace with one pause meets neither condition.
It also applies to used identities. A counter that stepped back onto those, beyond its digests, had got duplicates for 30 of 30 requests with some timers.
Two more schedules now hide at most three requests, and the worst of all hides 7 instead of 11, or instead of all.

**Its cost.** Resends without digests, and backlog in no gap, are rejected if they keep within about 20% of their original pace on average for seven requests, whatever their single intervals.

**Open.** Four requests with one reading each, 2 s apart by their timestamps, arrive after 1, 2 and 1 s. That is a current meter whose gateway posts irregularly, or the backlog of second-2. They are saved.

**Tests.** `PostingScheduleTest`, in which five schedules and the used identities are expected failures, `views/step_back_onto_used_sequences.py`, and `recovery/copies_1_periodic_posts_stay_hidden.py`.
