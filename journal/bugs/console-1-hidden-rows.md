# The console hid a new outage (console-1, console-6)

**Found by** the console tester, a model.

**Symptom.** A panel counted an outage and had no row for it: on a later page of a list that had shrunk, or under a moving
pointer.

**Cause.** The panel kept its cursor. A list postponed every change for as long as the pointer moved.

**Fix.** A panel returns to the first page when its page is empty or the list fits in one. A moving pointer postpones a change by
at most 2 s.

**Cost.** Rows can move under a moving pointer, though not under a pressed one.

**Tests.** `clients/typescript/test/console-lists.test.js`, in Chromium against a scripted node. Each case fails without its fix.
