# After a takeover, a shed rule that the copy lacked was reported as restored

**Found** by a model that tested 0.3.0. A rule or a transformer was added after the standby's copy, and shed. After the takeover its state was `restored`, and `rules restore` refused it.

**Cause.** A loss made only the states that existed then `unknown`. A later state started as `restored`.

**Fix.** From any possible loss until `rules confirm`, a new armed state starts as `unknown` (`PossibleLosses.mayLackStates`). It sends no restore by itself, and a dispatcher can send one.
A restart before a cluster's first rule file counts only if a loss is reported, or another site has a file that the partition never staged.

**Cost.** Until the confirmation, a rule that is really new is `unknown` too.

**Test.** `RestartedSiteRuleTest.aStateThatOldDisksLackIsUnknownWhenItReturns`.
