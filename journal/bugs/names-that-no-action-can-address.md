# A rule named `..` and a transformer `*` could not be operated

**Found** by a model that tested 0.3.0 in Chromium. The rule's buttons failed, and the transformer could not be shed. Its Restore button would have restored every transformer.

**Cause.** A browser removes those segments from a path, and the id `*` in an action means all views.

**Fix.** Rule files refuse the names `.` and `..`, and topology files the id `*` for a view. Stored ones still load, and the console has no button for such a view.

**Cost.** A file with such a name needs an edit before it is applied again.

**Tests.** `RuleFileTest.namesTheCause`, `TopologyReaderTest.namesLineAndCause`, and `console-lists.test.js`.
