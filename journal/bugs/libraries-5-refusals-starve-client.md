# libraries-5: refused subscriptions made a client's other copies stale

**Found by** the libraries tester, a model.

**How it showed.** A Python client had 52,001 subscriptions, of which the node refused 2,001. Its region turned stale.

**Cause.** Each retry was a frame, and got a frame in reply. After each frame the client compared all subscriptions with those that it had sent. The TypeScript client likewise read all retry times after each frame.

**Fix.** Both clients send many requests in one frame, and read only the retries that are due. Python queues its changes, and sends at most 128 KiB of them per received frame.

**Cost.** None measured.

**Test.** `test_retries_refused_subscriptions_in_few_frames`, its counterpart in `sleep.test.js`, and `recovery/libraries_5_refusals_starve_python_client.py`.
