# The console showed undelivered commands as done (console-2, console-3, part of console-8)

**Found** by the console tester, a model. With a webhook that failed or hung, the banner said "Load is shed by". A region's page listed no
rule, Decisions ended at 100 without saying so, and at 1,280 px the Rules table hid its last column.

**Cause.** `/v1/rules` gave only what a rule had decided. The page of a region is that of its `region_global` view. Table cells never
wrapped.

**Fix.** `/v1/rules` has `undelivered_action`, which the table and the banner show. A region and its `region_global` views list each other's
rules. Decisions names its limit, and the cells of Rules wrap.

**Cost.** A list of rules reads each partition's audit log once.

**Test.** "a command shows as undelivered" in `console.test.js`, in Chromium and Firefox, with a webhook that fails, hangs and accepts. It
failed before the fix.
