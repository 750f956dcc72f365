# A meter's trend drew backfill as present load

**Found** by a model that tested 0.3.0 in Chromium. Yesterday's 20 kW appeared at the time of their upload.

**Cause.** The chart used `saved_unix_ms`. It also read only the first page, so 10,000 backfilled readings hid all later ones.

**Fix.** A stored reading does not say whether it was backfill, and `timestamp_ms` alone would leave the chart of a live meter with a wrong clock empty. So a reading is drawn at its
`measured_ms`; at its arrival if its offset is within 6 s of that of the meter's live reading; and otherwise at its timestamp. The lowest offset in the range cannot replace the live one: for a
meter with only backfill it is the backfill's. The summary counts the readings that are dated outside the range, and says when ten pages did not suffice.

**Cost.** One more request per poll. A meter with a wrong clock and without `measured_ms` has an empty chart, with that count, while it is not fresh.

**Tests.** The three tests of a meter's trend in `console-lists.test.js`.
