# One gate for commands

**Problem.** A hold, the restore timer, a stored request and an operator's action each checked their own subset of the conditions. Testers of 0.3.0 found
eight wrong commands in the gaps. `CommandGate` now has the conditions, and `RuleWatch.proposeCommand` is the only way to a command that no operator sends directly.

## Where the gate runs

| Option | Verdict |
|---|---|
| When the entry is applied | The running cluster's id, staleness and the other sites' answers are not replicated. A replay of 0.3.0's log would drop commands that were sent. Not built |
| **At the owner, with a new revision for each replicated change that closes it** | Chosen. The book already drops a proposal for a former revision |

Edits and restores have new effects on the state, although their entries are the same. A replica that replays 0.3.0's entries must reach the state that another has in a snapshot.
New types for the edit, the policy, the decision and the activation would have been four changes, so one entry, `UPGRADE`, marks where the new effects start.

## The spread

| Option | Verdict |
|---|---|
| The delay counts from the start of the wait, as in 0.3.0 | 20 restores within 60 ms after an inhibit |
| It restarts whenever the rule can decide again | A second of staleness in each minute would prevent the restores with the longest delays. Not built |
| **It counts only while nothing else delays the restore** | Chosen. An interruption shifts all views equally |

A hold that is reset takes its delay again, because holds that start together end together.

## Inhibits and renaming

| Option | Verdict |
|---|---|
| Refuse the file | A topology change renames too, and a site can get the inhibit after the file |
| Leave an inhibited shed with the removed rule | The successor could still shed the view, and the shed would need a manual restore |
| Copy the inhibit's id to the state | Misses an inhibit that arrives from a disconnected site after the renaming |
| **The state keeps its former names** | Chosen. They are dropped once it is restored and no inhibit has them |

Only the last was built.
