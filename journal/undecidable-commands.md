# Three limits of commands that no rule can decide

Each has two histories that send the same bytes at the same times until the rule must act.

| Limit | One history | The other | The outcome in both |
|---|---|---|---|
| A late last gasp behind a confirmed feed | The meter is still dark | Its supply is back, and the gateway has confirmed although that reading is in its backlog | Where 0 W favours a command, a last gasp that is late by more than `max_clock_lag_ms` is unproven, and a backfilled one waits for the meter's report interval plus the silence timeout. Elsewhere it opposes the command |
| One reading of a slow meter | The overload lasts until the next reading | It was a spike | By default such a meter justifies nothing. With `max_clock_lag_ms` above its interval, the operator has accepted a value of that age. A `hold_ms` above the interval then needs two readings |
| Sequences after a recovery with a clock that stepped back | The disks start for the first time, at the time T | They ran before, sent commands after T, and were put back while the clocks were reset to T | The receiver ignores the lower sequence, and executes nothing wrong. The state is `unknown`, and commands work again once the clock has passed its former value |

The tests are `OldValueRuleTest.aLastGaspWithAConstantDelayCausesNoCommand` and `aBackfilledLastGaspCausesACommandAfterTheSilenceTimeout`, and `SlowMeterHoldTest`. The third has none.

| Option, none of them built | Why not |
|---|---|
| Always wait for a slow meter's second reading | A transformer would stay overloaded for 15 more minutes, whatever `hold_ms` says. The key already offers that choice |
| Raise the sequences by a day at each loss | A rule that is removed and added in another partition has only the clock, so its sequences would then fall with correct clocks. A second return to the same disks repeats the margin |
| Ask the receiver for its highest sequence | It changes the webhook's protocol |
