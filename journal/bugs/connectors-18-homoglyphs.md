# Some look-alike ids were accepted (connectors-18)

**Found by** the connectors tester, a model.

**Symptom.** A topology with ids that differ only by U+0405 or U+0406 was loaded.

**Cause.** The table of homoglyphs was a list of 33 letters.

**Fix.** ICU4J supplies Unicode's table of confusables. Characters are equal only within one general category, so that `l`, `I`
and `1` stay different ids.

**Cost.** The jar grows by about 15 MB. ICU is loaded only for ids that are not ASCII.

**Tests.** `IdsTest`; four of its cases fail without the fix.
