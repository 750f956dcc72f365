# Every follower applied the whole log while a rule held

**Found** by a model, in profiles of four of 120 virtual servers. During the storm's restoration, replays had 27% of the loops' samples, and the owners' own applying 7%. Before it, replays had 2%.

**Cause.** An owner logs the progress of its holds five times a second. That entry was missing from the kinds that a follower may defer, so each one made all four followers restore a checkpoint and apply everything since.
It happened exactly while transformers were overloaded, when the commands wait for the same loops.

A wrong guess was that followers lacked sealed segments and replayed to seal them again. Their metrics counted 14 such segments in the whole cluster.

**Fix.** `RULE_HOLDS` is deferred like the other entries of rules. The remaining kinds that are never deferred occur once per change of topology, application or history.

**Test.** `HoldReplicationTest`.
