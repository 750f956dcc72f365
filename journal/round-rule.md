# The round rule

## Problem

An election may count unjoined voters if all voters agree. That assumes that at most one of them has forgotten a vote. The fault
assumption allows a second old disk once the first has joined again, and nothing limited how long a candidate collects votes.
Spin found two leaders in one term with `3 3 2 4 2 MEMBERSHIP`, which is one restart beyond what `model/check` searched, and in
a fixed schedule while three voters become four.

## Reproduction in Java

- The trace with three voters cannot run as it is. Its candidate starts while the old leader still leads, and needs that
  leader's pre-vote, which the model omits. That was luck: a leadership transfer skips the pre-vote. With a transfer to a node
  that is then paused and replaced, the same fork occurs.
- The trace with four voters runs. It needs a second group on the same nodes, whose requests reconnect them to the candidate.
- Both first attempts passed on the faulty code. The candidate repeats its request only after it has noticed that a connection
  was lost, and its timeouts stop while it is paused. Resetting its connections made both fail.

`RoundRuleTest` has both schedules. Random faults had found neither.

## Options

| Option | Result |
|---|---|
| Limit the time for collecting votes | Not built: safety would depend on a clock |
| Compare the echoed send time with when an incarnation was first seen | Not built: the loop caches its time, so a request in the same cycle would not count, and each start would wait for a heartbeat |
| A round number per replica, echoed in each response | Chosen: one byte per message, and one more round trip when an unjoined incarnation appears. A joined majority ignores it |

## The model

With the rule, `3 3 2 4 2 MEMBERSHIP` is safe in 22.3M states and 249 s, so it is in `model/check --long`. The rule's state
tripled the other cases (1.3M to 4.0M states), so those that are safe without it omit it. The default check searches from two
prefixes, which take 9,000 and 132,000 states with the rule and find the violation without it. The model has at most four
nodes; `QuorumSizeTest` covers up to seven voters, and `RandomFaultTest` up to five.
