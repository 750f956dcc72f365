# A day-old voltage shed load (views-2)

**Found** by the views tester, a model. A backfilled 190 V turned live with the meter's next reading, which had no voltage, and passed a
hold.

**Cause.** An omitted field kept its value without an age, and any reading confirmed every field.

**Fix.** A `CarriedField` keeps the age in the row, from the source's timestamps. The extremes leave out a voltage that is over 6 s old or
of unknown age. A scan dates a source by the carried field that the condition depends on. A
rule on a meter's own voltage, or a hold on a sum of old energies, is blocked with `depends_on_old`. Clearing an omitted voltage was
rejected: a meter that has it in every second reading could then pass no hold.

**Cost.** Two more meter fields, 16 bytes per meter in memory. A meter that reports its voltage less often than every 6 s is in the extremes
only part of the time. The 6 s do not follow `silent_after_ms`. Throughput was not measured.

**Test.** Eight cases of `OldValueRuleTest` on voltage and energy failed before the fix. The script passes on real processes.
