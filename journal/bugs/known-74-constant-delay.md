# Old readings at their original pace passed a hold (known-74)

**Found** in an audit of the regression scripts, by a model. Yesterday's readings, not sent as backfill, shed load within 14 s.

**Cause.** Any steady offset was taken for a wrong clock. Two histories give the cluster the same bytes at the same times: a meter whose
clock is an hour behind, or stood still during an hour without supply; and a correct meter whose readings all arrive an hour late.

**First attempt.** `SourceClock` recorded a possible delay after a first event that was over 60 s old, or after a gap, and a live feed cleared it. That missed shorter
delays, slowly growing ones, last gasps, and delays before a gateway, about which its feed proves nothing.

**Fix.** The source stays live in both histories, but every age of its timestamps counts as a possible delay, except the part that the clock has proven to be its
error. Above a rule's `max_clock_lag_ms` no hold rests on the source: the rule acts if the others suffice, and is otherwise blocked with `clock_lag`. Only the
operator can know that clocks are behind, and raises that key. Holding the source instead would list meters with wrong clocks as outages.
A rule with `hold_ms: 0` needs one scan too, because a row shows no old values.

**Cost.** By default, a meter whose clock really is over 6 s behind justifies no command, and a coarse one may not before its first tick. Every hold starts with a scan, which delays `hold_ms: 0` by a round trip, and
is scanned repeatedly while such sources exist. A clock that was set back takes the slower path for each reading. A clock record has 8 more bytes.

**Open.** A clock that is stopped, ahead by the delay, or counts from its boot gives no age. Its delayed readings equal timely ones in every byte.
`OldValueRuleTest.aDelayThatTheClockHidesCausesNoCommand` is the expected failure.

**Test.** In `OldValueRuleTest`, `oldReadingsAtTheirOriginalPaceDoNotPassAHold`, `oldReadingsAtTheirOriginalPaceCauseNoCommandWithoutAHold` and `aConstantDelayCausesNoCommand`
failed before their fixes. Half of the ground-truth workload's rules have no limit and must
act on every wrong clock; the others must not act on a constant lag. The script is `views/known_74_constant_delay.py`.
