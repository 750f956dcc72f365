# Stalled subscribers and the others' lag

## Problem

In `bench slow-subscriber`, the other subscribers' lag p99 was 24% (14-27) higher while 1,000 subscribers were stalled. The target is 10%.

## Causes

The lag was printed for each second of each window. With 500,000 meters, it is back at the control's level after 1 to 8 s and stays there, so a
subscriber that no longer gets frames costs nothing measurable. Three things happen before that.

1. **Frames to stalled subscribers.** They get frames for up to 2.5 s. A node has up to 250 such connections, and the others waited behind
   them for up to 80 ms.
2. **The measurement.** The window opened right after a forced full collection of every node. The control window that followed such a
   collection also began with medians of 99, 87 and 80 ms, against 75 later, and the figure takes the lower control.
3. **Compilation.** The compilers used 0.8 to 2.3 cores in the stall's window. Every run above 2 cores had a change of over 80%. That is a
   correlation; which methods were compiled was not examined.

Since f559db3, the scenario collects, waits 5 s, stops the subscribers, and opens the window 1 s later. An independent review accepted
that. The first second of the stall is outside the window in both methods. Figures of the two methods cannot be compared.

## Options

`lag_p99_change_percent` by the new method, with `--meters 500000 --seconds 16 --warm-up-seconds 35`. All 12 nodes and the clients share
one 8-core virtual machine. The runs within a line alternated, and all were correct.

| One budget | A second budget for overdue credit (64ab4cc) | That budget without a longest wait | And leaving it when credit arrives (0cd07ec) |
|---|---|---|---|
| 37, 102, 46 | 30, 208, 15 | | |
| | 37, 60, 25 | 3, 85, 82 | |
| | 19, 1 | | **2, 5** |
| | 46, 27 | | **14, 8** |

The second budget alone removes the wait, as `LinkBudgetTest` shows in simulation, but the longest wait of
80 ms still forces about 3,000 frames a second out of a node. Without it they get 400. The third column was a build that lacked one
edit: a subscriber that was merely late stayed in the slow queue.

Wrong guess: that the queue was the whole cause.

## What is left

With 2M meters on the same 8 cores, 0cd07ec gave **16, 91 and 65%**. The nodes alone use 4.6 to 4.9 cores there, 0.6 to 1.0 of them to compile, and the
acknowledgement p99 is 42 to 105 ms, so the machine is short of CPU. By the old method, such a machine gave 6 and 62% with the
old code and 76 and 44% with 64ab4cc; with 500,000 meters, the old code gave 6 and 1%.

Subscribers that do read still delay each other by up to 80 ms. That is the frame budget, and [Links](links.md#10000-websocket-subscribers) has its trade-off.
