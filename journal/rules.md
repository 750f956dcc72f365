# Load-shedding rules

**Problem.** A command must never rest on a stale view, and one decision must never get two ids, across failover.

## Where a rule is evaluated

| Option | Verdict |
|---|---|
| Inside the deterministic state machine | Freshness is a property of the read, on the owner's monotonic clock, so followers cannot recompute it. Logging every proof would cost an entry per renewal. Not built |
| A separate subscriber process | Needs its own election and log. Not built |
| At the owner, with the decision logged | Chosen. The entry carries the evidence, and the log index is the id |

A decision names the revision of the rule that it was made for. Two owners that both propose for one revision
get one decision. In 0.1.0 hold timers were not replicated, and a failover restarted them. [Confirming a hold](rule-confirmation.md)
replaced that, and the log index as the id.

## The last second of a hold

The obvious timer fires when the view has been fresh and over the threshold for the hold time. With a 10 s hold
and a cut at 9.7 s the view is still fresh at 10 s, on a value that is frozen. So the hold ends when the *proof*
passes its end. `RuleTest` covers cuts at 4 s and 9.7 s. The cost is the view's age on top of the hold.

A paused owner does not see its proof expire, and the next proof may be fresh again. The evaluator therefore
also resets when the previous proof that it saw is too old by now.

## Expiry

If an expired `shed` left the rule in the state "shed", a webhook that was down for 5 s would leave an overload
unanswered for ever. If it went back to "restored", a receiver that acted but whose reply was lost would never be
restored. The state after an expiry is "unknown", from which either action follows.

The simulator found one early expiry in about 80,000 seeds. A decision was stamped with the last logged owner time,
which in an idle partition is up to a second old, so a command with `expiry_ms: 1000` expired after 260 ms and was
decided again under a new id. The owner-time check now allows for that second.
