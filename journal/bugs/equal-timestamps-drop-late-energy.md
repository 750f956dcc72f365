# Equal timestamps dropped a late energy value

A model that tested 0.3.0 found it. After two readings with one timestamp and no energy, a late reading's newer `energy_wh` was ignored, in a fresh view.

**Cause.** `CarriedField` discarded the value's age at a step of 0, and refused a late value with the newest timestamp.

**Fix.** The age continues as a lower bound, which is negated and so never current. A late value is accepted if it is younger than that bound. Of two values with one timestamp, the stored one stays.

**Test.** `RestartOrderTest.equalTimestampsHideNoLateEnergy`.

**Cost.** Some ages that were null are negative. `CarriedField` does not know the format of an entry, so the entries of 0.3.0 after the last checkpoint are applied by the new rule. An activation then gives all replicas the owner's state. A custom application that keeps its version has none, and its replicas can differ in such a field until the source next sends it.
