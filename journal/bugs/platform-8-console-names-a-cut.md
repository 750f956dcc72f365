# platform-8: the console named a cut where there was none

**Found by** the platform tester, a model.

**How it showed.** A restarted node without a quorum showed "Cut off from a and b", beside round trips of 3 ms. The tester also read that the rule banner stayed empty while `/v1/rules` failed.

**Cause.** The console took `owner_unreachable` for a cut, and an outdated list of rules for a current one.

**Fix.** A site that replies, and the own site, are UNAVAILABLE instead. The banner says when the state of the rules is unknown. Since libraries-1, an unready node refuses the socket.

**Cost.** None.

**Test.** `console-lists.test.js`, and `recovery/platform_8_console_names_wrong_cause.py`.
