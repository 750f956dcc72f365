# copies-6: the heap's ceiling refused small requests

**Found by** the copies tester, a model.

**How it showed.** Beside 16 large bodies, 1 to 4% of the posts of 10 readings got 503. This came with the fix of known-28.

**Cause.** Large accounts filled the share's guaranteed part, and the ceiling treated all accounts alike.

**Fix.** Accounts of up to 1/64 of that part are exempt from the ceiling, and together may hold as much again.

**Cost.** A share can exceed the ceiling by another eighth of itself.

**Test.** `HeapShareTest.aLargeAccountExcludesNoSmallOneAtTheCeiling`. In one run of copies-5's script, none of 276 small posts got 503.
