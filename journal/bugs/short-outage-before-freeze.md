# An outage just before a move was not logged

**Found** by the developers, models, when they [captured transitions](../captured-transitions.md). A start and an end that waited for the recorder were dropped when their meter was frozen. The wait is about 50 ms, and seconds in an overload.

**Cause.** A frozen actor had no transitions, so that its exported state was final, and captures do not move with it.

**Fix.** The captures from before a freeze are logged, and the export waits for them. That covers a transformer's overloads too. Entries of format 4 still ignore frozen actors.

**Cost.** A freeze lasts one commit longer if one of its actors has a capture. After a blackout it can wait for the whole queue, of at most a million captures.

**Open.** Only the owner publishes each row, so an overload that begins and ends within 50 ms before a failover is still lost. Capturing it on the successor would make that replica publish after every entry.
`CapturedTransitionTest.anOverloadJustBeforeAFailoverIsLogged` is an expected failure.

**A failed attempt.** Proposing a view's capture at once, instead of at the next multiple of 50 ms, made that test pass. With the second reading sent 0, 0.1, 0.3, 1 or 3 ms after the first, without waiting for its reply, the overload was still lost; with 10 ms it was logged.
Without the failover it was logged in all six cases. The attempt only shortens the interval to a commit, and proposes an entry per commit while overloads keep changing, so it was not kept.

**Tests.** `MovedOutageTest.shortConditionsJustBeforeAFreezeAreLogged`. The workload `events` no longer keeps the supply of moving meters constant.
