# copies-1: a gateway's own timer hid a current series

**Found** by the copies tester, a model. After a step back or a counter reset, 20 of 20 readings got 200 and none was shown, for a 3 s meter whose gateway posted every 2 s.
Other schedules hid up to 11 requests.

**Cause.** `PaceCounter` limited the error of each interval to 40% of its duration. A request's last reading can have waited for a whole reporting or posting interval, whichever is shorter.

**First attempt.** The fix of [holds-3](bug-holds-3-alternating-intervals.md) covers errors that alternate. With it, 7 of 17 schedules still hid up to 8 requests.

**Second attempt, undone.** Three samples with unused identities are also current if their delays lie within that waiting time, plus 25% for jitter.
Possible resends keep the narrower tolerance, so a step back onto used identities whose digests are gone can still take more requests to detect.

**Cost.** By calculation, a backlog of one reading per request that is in no gap and not sent as backfill is rejected at about 0.6 to 1.6 times its pace, instead of 0.6 to 1.4. The tester of this change, a model, then showed that one pause made a backlog at 2 to 10 times its pace current: its 15 later readings were rejected
(second-2, `views/second_2_paused_backlog_rejected.py`). A broker source would skip those, while hidden readings are at least counted. So only the first attempt remains.

**Tests.** `PostingScheduleTest`, in which seven schedules are expected failures, and `recovery/copies_1_periodic_posts_stay_hidden.py`.
