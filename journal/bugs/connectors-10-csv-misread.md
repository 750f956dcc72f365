# CSV values were saved in the wrong field (connectors-10, connectors-11, connectors-12, connectors-17)

**Found by** the connectors tester, a model.

**Symptom.** `Power- (W)` was read as `power_w`. A short row's voltage became its power. Rows below a second header were read in
the first one's order, and a quoted second header became a meter. The lead that a row cut inside a quoted cell takes the next
row's power also reproduced.

**Cause.** Every hyphen counted as punctuation. A row needed cells only up to the last known column. A later header was recognized
only if its text was identical. A multi-line record was refused only if two of its lines resembled rows.

**Fix.** A hyphen is punctuation only between two words. A row needs a cell for every name. Any record with two known column names
is a header, and applies to the rows below; if it lacks a required column, they are rejected with that cause. A multi-line record
is refused if one of its lines resembles a row with other values.

**Cost.** A row that omits trailing cells of extra columns is now rejected. Each row is scanned once more.

**Tests.** Five tests of `CsvTableTest`, from `aSignedColumnIsAnotherColumn` on. Each fails without the fix.
