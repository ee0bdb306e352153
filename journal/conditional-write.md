# A conditional write for loads

## Problem

A load checked for other workers' pushes, and then wrote. A push between the two was erased; a second check could only report that.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Refuse the fragment if another worker has written the table | A push can still be staged and committed between the load's staging and its commit, so the range needs a lock. The refusal also depends on fragments that the other half of a split lacks, so members that split at different indexes would diverge. A load of several requests stays partial | Rejected |
| Send the difference to the current values | Rounding makes the loaded values inexact | Rejected |
| Compare-and-swap for each row, when the push is applied | Twice the bytes, as for the transform that loads used before | Chosen |

The condition reads only the row that it writes. It adds no replicated state, and commutes with splits, copies and the replay of a checkpoint.
The reply precedes the commit, so it cannot report the outcome: the client reads the rows, checks for other trainers, writes, and checks again.
A conflicting load is then partial and raises, but erases nothing.
