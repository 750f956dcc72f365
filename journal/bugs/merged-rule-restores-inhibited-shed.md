# Merging rules restored an inhibited shed

**Found** by a model that tested 0.3.0. Rule `south` was inhibited on a transformer that it had shed. A file that kept only `north`, or a move of the transformer below `north`, let `north` restore it.

**Cause.** An inhibit names a rule, and a renaming gave the state another name. Only a file with a new name was refused.

**Fix.** A state keeps the names that it continues, and their inhibits apply to it. A renaming that continues no shed gets them too, so it does not shed under the inhibit.
The simulator then found that a moved view is below both rules for some seconds, in which the new one shed it. So a new state also gets the names that its view's own inhibits have.

**Cost.** A list of names in the stored state. While a shed stands, a later inhibit of a former name also covers it.

**Test.** `CommandGateTest.anInhibitFollowsItsViewToAnotherRule` and `anOverloadedViewDoesNotEscapeItsInhibitByAMove`.
