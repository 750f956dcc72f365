# One faulty holder kept every standby copy behind (platform-2, platform-4)

Found by the platform tester, a model. With a corrupting disk at the first holder, a takeover lost 82 s after a reported lag of 3 s. With a slow
network there, it lost 21 s.

**Cause.** Only a takeover checked a copy's files. The second holder went to the owners only if the first reported a failure, and not at all while the
first had a newer copy, even one that it could not download.

**Fix.** `StoredCopy` reads each copy back before it counts, again every 30 s, and when a peer fails to download it. A node whose disk corrupts copies
stops reporting, so a third replaces it. `StandbyHolder` goes to the owners whenever its predecessors' copies or its own are late, and downloads from a
peer and from the owners run independently. A node without a copy exports an infinite lag, so it cannot silence the alert.

**Cost.** Each copy is read once more. A late copy crosses between the sites twice. On a slow link that delays the first copy, so a redundant one extends
the timeout for two minutes. The read may come from the page cache, so damage that is only on the medium shows later.

**Tests.** `StandbyFaultTest.aTakeoverHasTheReportedLagWhileTheFirstHolderCorruptsItsCopies`, `theLagOfANodeWithoutAUsableCopyIsInfinite`,
`theSecondHolderCopiesFromTheOwnersWhileTheFirstIsSlow`. On real processes, `recovery/platform_2_corrupt_standby_holder.py` and
`storage/platform_4_slow_standby_holder.py`.
