# A transformer with one critical customer was refused

**Found** by a model that tested 0.3.0. `yes` on one row and `no` on another gave "two values of critical".

**Cause.** The column was checked like a rating, although the manual says "any of its rows".

**Fix.** Both topology readers combine the rows with OR.

**Cost.** None known.

**Test.** `TopologyTextTest.anyRowMakesATransformerCritical`, which replaces an assertion of the refusal.
