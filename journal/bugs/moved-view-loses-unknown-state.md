# An unknown state turned `restored` under another wildcard rule

**Found** by a model that read the code, and confirmed in the simulator. After a site's restart, a transformer moved to another site and below another rule. That rule listed it as `restored`, although old disks may have lacked a shed.

**Cause.** A state that is not known to be shed is deleted when its rule drops the view. A new state is `unknown` only in a partition that may lack states, which the destination was not.

**Fix.** A partition that deletes such a state may lack states, until `rules confirm`. Passing the mark to the next rule in the same edit would miss a rule that gets the view later.

**Cost.** The other states that this partition creates until then are `unknown` too. They shed as usual.

**Test.** `WildcardRuleTest.anUnknownStateStaysUnknownUnderTheRuleOfAnotherSite`.
