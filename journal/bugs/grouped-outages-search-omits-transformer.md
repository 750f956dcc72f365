# A search of `grouped_outages` omitted dark transformers

A model that tested 0.3.0 found it. With `search` or `view` naming a transformer of a dark substation, the page was empty, unless that was the substation's first.

**Cause.** Only the first input stood for the group, even if the request excluded it.

**Fix.** The first match that a scan visits stands for its group.

**Test.** `QueryTest.aSearchFindsEachTransformerOfAGroupedOutage`.

**Cost.** None.
