# The apply path with exact identity

**Problem.** A prototype with one cache line per meter and per view applies a reading in 49 ns in large batches, and in 78 ns in batches of 500. `ApplyBenchmark` took
several times that. **Both targets are still missed**, as are 250 B of heap and 25 B of checkpoint per meter.

All figures here are from a shared machine at a load average of 20 to 50, where two runs of one build differ by up to 50%. Pairs ran at the same time, and are only indicative.

## The profile

Shares of applying and publishing, on abe2c6c9, one run each:

| | Batches of 16,000 | Batches of 500 |
|---|---|---|
| Waiting for the rows of sources | 17% | 15% |
| Deciding whether an event is shown and current | 9% | 6% |
| The application's source and view code | 7% | 5% |
| Loading and copying views | 3% | 17% |
| Rescans of extremes | 14% | 10% |
| The rest of publishing | 14% | 32% |

In a real site at 2M readings/s, after the first five changes below, the owners' applying took 27% of all CPU, of which publishing was over half. The successors' took 6%.

## Changes

| Change | Its own effect |
|---|---|
| An event that is in order and current skips the general display code. `OrderedEventTest` compares the two | That share fell from 9% to 4% |
| A rescan loads only the sources' fields, and not their identities | Waiting for those rows fell from 9% to 5% |
| Held events and changes of status call the application through the specialized loops | Not measured alone |
| A follower publishes only for a snapshot or a takeover. It repairs one view's extremes per 16 events, which bounds the takeover's scans | Its share was a fifth of the owner's in the real site |
| The probations and marks of a stage's sources are loaded ahead | In an overloaded site, waiting for probations was 8% of all CPU. Not measured afterwards |
| Forced inlining for the flyweights of publishing and for `CarriedField` | 169 to 149 ns with batches of 12,000; 560 and 569 ns with 500 |
| A vector comparison finds a view's changed values | 497 to 458 ns, and 396 to 379 ns, with batches of 1,000 |

The lower inlining limits that [halved the compiler's work](jvm-options.md#less-inlining) had left calls in the event loops, for one because `CarriedField.applyValue` has 108 bytes.
An application's own helper methods of over 100 bytes still do that.

## Not built

| Idea | Why not |
|---|---|
| One cache line per meter | The actor API gives a meter eight 64-bit fields, which are a line by themselves. Waiting for rows is a sixth of the cost, so halving them gains under a tenth |
| One cache line per view | `deriveFields`, `isDegraded` and a parent's `addInput` may read any field of either row. The prototype has none of the three |
| Exact extremes only when a view is read | The sampler reads every view once a second. At one reading per 2 s, that would scan 1.3 rows per reading instead of 2 |
| The four best values of each extreme | An estimated 4% of applying, for 128 B more per view and a branch that mispredicts |
| Publishing a transformer every 30 ms | It trades lag for CPU |

What remains is flat. Reaching the prototype needs an API in which a view declares its sums, so that the engine can pass differences without calling the application.

## Memory

One node with 500,000 meters at 250,000 readings/s had 255 MB live, which includes its log, unsealed readings and buffers. The rows of a source take 152 B. Its smallest
snapshots had 2.4 MB for one of six partitions, or about 29 B per meter if those are equal.
