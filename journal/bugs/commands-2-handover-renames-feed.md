# A replaced source's last messages renamed its successor

Found by the commands tester, a model, in the fix of connectors-1. A hung source resumed for 0.5 s. Its successor gave up the feed's name, and dark meters stayed behind the lost feed.

**Cause.** `FeedWriters` measured the 3 s from the later writer's start, not the time for which both had run.

**Fix.** It forgets a writer that is silent for a second, and requires 3 s in which both were heard.

**Cost.** A second process that runs for less leaves its meters to the first.

**Tests.** `SharedFeedNameTest.aWriterKeepsItsNameAfterAnotherHasRunBriefly`. `connectors/commands_2_handover_renames_feed.py` passes, also with `--mqtt`.
