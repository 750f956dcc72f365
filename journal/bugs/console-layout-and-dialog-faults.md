# Small faults of the console's layout and dialogs

**Found** by a model that tested 0.3.0 in Chromium. Each has a test at the end of `console-lists.test.js`.

| Symptom | Cause | Fix |
|---|---|---|
| A long reason or id pushed columns and buttons out of view | Cells did not wrap | Cells of over 16 characters wrap anywhere. Shorter ones do not, so the layout cannot squeeze them |
| The chart and the tables' headers covered the alarm | They were positioned, and later in the document | The page is a stacking context below the alarm |
| A double click on Confirm closed the result | Close moved under the pointer | The second click of a double click does nothing |
| A wildcard restore did not state its extent | | The dialog has the number of shed and unknown views |
| A bookmarked search left the box empty | Only typing set it | Each page sets it |
| A phone's overview was 13,400 px long, with buttons of 26 px | Pages of 50 rows | Pages of 10, and buttons of 44 px |
