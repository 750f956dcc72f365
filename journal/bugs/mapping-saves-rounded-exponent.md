# A mapping saved times that a spreadsheet had rounded

**Found** by a model that tested 0.3.0. With `decimal_separator`, eight readings at `1.73643E+12` became one reading and seven duplicates.

**Cause.** That key selected another number parser, which took any exponent.

**Fix.** A cell is rejected if its exponent stands for unwritten digits that are above the field's unit. `1e-05` stays valid, no-data codes match first, and JSON is exempt,
because its writers print every digit that they have.

**Cost.** An exact `1e5` in a cell is rejected too.

**Test.** `MappedValuesTest.refusesAnExponentThatReplacesDigitsOfACell`.
