# A hold passed on readings older than `max_clock_lag_ms` (holds-2)

**Found** by the holds tester, a model. A `shed` came up to 26 s after the overload had ended.

**Cause.** The possible delay was the age of the baseline, although a current reading can be 6 s older. And after any step back of a clock, the whole rise of
its baseline counted as a proven error, including a delay of up to 60 s that began with the step.

**Fix.** The possible delay includes the newest reading's lag, unless its clock is coarse. A gap of over 6 s before a step back is subtracted from the proven error.

**Cost.** A clock that steps back during a gap of over 6 s has the gap's length as a possible delay, and justifies no command above `max_clock_lag_ms`.

**Test.** `OldValueRuleTest.aDelayAfterAnotherOrAfterASmallStepBackCausesNoCommand` failed before the fix. The script is `views/holds_2_delay_taken_for_clock_error.py`.
