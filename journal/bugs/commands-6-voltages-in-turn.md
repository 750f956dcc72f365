# Meters that reported a sag in turn never passed a hold (commands-6)

**Found** by the commands tester, a model, in this round's fix. Thirty meters each sent 190 V every 10 s or more, and the rule stayed at
`holding`.

**Cause.** A voltage that expired was subtracted from the hold for its whole life, like that of a silent meter.

**Fix.** A voltage counts while it is current, as any reading does until the next one. The end of a hold still needs a reading with a
voltage.

**Cost.** Two single sags of different meters, under 6 s apart, count as one.

**Test.** `OldValueRuleTest.metersThatReportASagInTurnPassAHold` failed before the fix. The script passes on real processes.
