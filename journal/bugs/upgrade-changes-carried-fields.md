# An upgrade changed energy_wh and the age fields

Found by a model that upgraded a 0.3.0 cluster with 300 fuzzed meters. In each of two runs, `energy_wh` differed for one meter afterwards, and an age for 5 to 7.

**Cause.** `CarriedField` now keeps a lower bound of the age across a repeated timestamp, and takes a late value with the newest timestamp. It applied both rules also to the entries of disk format 4
that follow the last checkpoint. The class belongs to the API, so the archived application code would not have helped either.

**Fix.** Until the tick record that ends the source rules of format 4, events are applied to a row whose `hasFormat4Rules` is true, and `CarriedField` then computes what 0.3.0 did.

**Cost.** Those entries do not use the specialized loops. That was not measured.

**Test.** `CarriedFieldReplayTest`.
