# A detour without a transit resumed after the heal

A model found it in the logs of a storm on 120 virtual servers, with a network partition of two sites against two. About half of the affected routes logged a detour 1 s into the partition, and a return 10 s after the heal.

**Cause.** The site on a node's own side noticed the partition later, and its outdated offer started a detour. Only 10 s of a working direct path ended one. So when the heal brought the offers back, new connections
went through a third site, and all of them were replaced 10 s later. Views were stale at about that time, but a generator had also stalled, so the effect on them is unknown.

**Fix.** A detour ends once no site has offered it for 2 s.

**Test.** `DetourTest.detourThatLostItsTransitsIsNotResumedAfterTheHeal`.
