# A no-data code caused a shed

**Found** by a model that read the caveats of 0.3.0. A meter that sent 65,535 W, the end of a 16-bit register, overloaded its transformer in the view, and the rule shed it.

**Cause.** A code below 999,999 W can be a measurement, so it was saved like one, and nothing told a rule.

**Fix.** The reading is still saved. A scan asks the source's type whether a value may be a code, and then counts it only against the command; the rule's reason is `no_data_code`.

The plan was to mark a code only after a jump. That needs the previous value or a flag in each meter's row, and a check for each reading. It would also trust a code that follows a ramp, which
sends the same bytes as a real load. So every exact code counts, and only scans check. An export that was read as unsigned counts only above the transformer's rating, because real loads stay within that range of 0.8%.

**Cost.** None for readings. A real load at exactly such a value, like that of a saturated register, does not count toward a shed for as long as it stays there.

**Test.** `NoDataCodeRuleTest`.
