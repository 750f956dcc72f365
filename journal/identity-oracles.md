# Checking exact identity

The former oracles encoded the tracker: 86 lines of allowed rejections, and workloads that skipped every combination of
faults that it could not decide. Exact identity needed checks that share no code with the engine.

## Two checks

| Option | Result |
|---|---|
| Run a reference inside the ground-truth workload | Not built. Routers reorder and repeat, so the oracle does not know the order of arrival |
| Bounds from true times only | Kept, for every cluster fault. `ReadingOrder` says which reading must replace which. A 30 s probation is as long as a run, so wrong clocks get few mandatory bounds |
| A reference with exact arrival times | Kept. Each reading is a batch of its own, and the reference gets the time of its log entry |

Before it met the engine, the reference agreed with the design's Python model on 532 traces with 124,569 attempts. It then took two
changes from the engine's design: an unset clock's first reading needs no probation, and its steps of up to 8 count as a stopped clock.

Before 0.3.0 the two were compared again, on 4,080 new traces with 937,593 attempts and without retention. The unchanged model differed in 603 verdicts, all for a `measured_ms` in the future,
in 609 shown readings and in 4,539 statuses. With that amendment and the [listed changes](exact-identity.md#changes-to-the-reference-model), including the tolerance of seed 9208858, nothing differed.

Owner time and cluster time are rounded separately, so a comparison within 1 ms of a limit is open. Skipping such meters would
hide errors. The reference instead keeps every state that a bias of 3 ms allows, and each observation must match one.

## Wrong guesses

- A restart of a whole site does not only end liveness. Owner time skips ahead, which also restarts probations, so the reference skips the same time.
- The reference first took "proven" from the shown reading when it guarded against readings from before a restart. The model takes it from the last current one. Three of nine takeover seeds showed that the engine was right.
- The bounds held a meter as soon as a delayed reading was shown. The model left it live until its last current reading expired, so the bound was relaxed. That was the unsafe direction: the engine now holds it at once, and the bound is strict again.
- Every simulated writer sent generation 0, and the text readers send none. The store kept the absent value, so on real processes every
  resend counted twice, while 150 simulated runs and the conformance test passed. Tests on real processes found it. Writers now omit the default in half of their attempts.

## Limits

- If a site is destroyed after a meter's state has left it and before its history has, those readings cannot be read back, and their replay or late backfill gets `expired`. The oracle exempts that case only.
- An early takeover run left one look-up of a single-node standby unanswered for 60 s. It stopped after unrelated merges changed the run, and was not traced.
- `verify cluster` resets only meters that send `measured_ms`, and its scripted rules accept unproven values.

## Reporting unshown readings

A new result value would break programs that compare with `SAVED`. Routers therefore report `onNotShown` and then `SAVED`.
