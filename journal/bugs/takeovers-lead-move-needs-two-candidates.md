# Two dead nodes of a large standby site refused a move

A lead of the takeovers tester, a model, from the code. The simulator confirmed it with a site of five nodes.

**Cause.** `StandbyPreparer` required copies on two of the next standby's three candidates. The only alternative, `--without-standby`, requires none.

**Fix.** It requires two copies if two candidates answer, and otherwise one.

**Cost.** With two candidates down, the moved site has one copy, as any site with such a standby does.

**Test.** `EpochStartTest.aMoveNeedsOnlyTheRunningCandidatesOfTheNextStandby`. It has no script.
