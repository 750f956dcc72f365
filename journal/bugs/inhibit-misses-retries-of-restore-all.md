# An inhibit did not stop the retries of a restore of all views

**Found** by a model that tested this round's changes; 0.3.0 has it too. A receiver answered 503, a dispatcher inhibited the view, and the breaker closed 2.1 s after the acknowledgement.

**Cause.** The decision discarded its request, so the gate took the command for an operator's action on one view, which passes every inhibit. The simulator's oracle checked only the time of the decision.

**Fix.** The state keeps the request while its command is pending, and the gate checks each attempt against it. A further request replaces a command that an inhibit may have stopped. The oracle checks each attempt, without a tolerance.

**Cost.** One optional request in the stored state.

**Test.** `CommandGateTest.aLaterInhibitStopsTheAttemptsOfARestoreOfAllViews`, and the planted bug `request_retries_ignore_inhibit`.
