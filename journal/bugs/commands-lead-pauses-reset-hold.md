# Repeated changes of owner reset a hold

**Found** by the commands tester, a model. With node restarts, 2 of 150 rules with a hold of 14 s did not shed within 20 s.

**Cause.** That run was not traced. In the simulator, six power losses of the rule's owner delay the command to 27 s, because pauses that total over 2 s reset a hold.

**Not fixed.** A paused rule sees no versions of its view. An overload that lasted and one that ended during each pause leave the same hold, so the rule sends no command.
A higher limit would only pass holds on more unobserved time.

**Test.** `RuleFaultTest.sixChangesOfOwnerDoNotResetAHold`, an expected failure.
