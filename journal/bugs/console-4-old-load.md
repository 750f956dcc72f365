# A transformer's load was older than its power (console-4)

**Found by** the console tester, a model.

**Symptom.** A search showed a live power beside a load that was up to 10 s old, as `fresh`.

**Cause.** The load came from the query, and the power from the subscription.

**Fix.** The load is computed from the subscribed power, and has its status.

**Cost.** None.

**Tests.** `clients/typescript/test/console-lists.test.js`, in Chromium against a scripted node. Each case fails without its fix.
