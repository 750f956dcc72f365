# Two leads on large backlogs

Neither showed a loss. Both were run on four shared cores.

## A low `reading_count` after `bench backfill`

**Found by** a developer's full run on 8 cores before 0.3.0. Its generator expected every backfilled reading in the count, but did not resend those that got `OVERLOADED`. That explains a low count without any loss,
and the generator has resent them since. The run had no move, so the [false duplicate](false-duplicate-during-move.md) is not its cause.

| `bench backfill --sites 2` with | Result |
|---|---|
| `--meters 100000`: 9M backfilled readings | Correct, at 222,000 backfilled readings/s. No reading was refused, so the resend did not run |
| `--meters 500000 --rate 100000`: 45M | No result: stopped after 345 s of backfill |

The full size of 2M meters is still not repeated.

## Errors for 39,600 old readings of one meter

**Found by** a model that tested 0.3.0, in one of six requests to a cluster that had just started. It did not record their kind.

On busy cores the first such request failed in 6 of 6 new clusters, with and without sequences. Every error was the retryable `owner_unreachable`, with status 503: a cold node does not decide 39,600 readings within the
request's timeout. After one to four resends of the same body, `reading_count` and the listing had exactly 39,600 readings each time. That is the documented behaviour, so nothing was changed.
