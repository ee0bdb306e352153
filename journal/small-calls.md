# Small calls in the client

## Problem

After the work on [large calls](large-calls.md#small-steps), small steps took up to 13% longer than with 3d58bc7, for an unknown reason.

## Method

Whole steps were too noisy on a shared machine. So each build's `plan_pull` with the copy of the replies, and its `build_push` with the fingerprint, took turns in
one process, on a Zen 5. Cells are us of CPU time per pull and per push. Those of 3d58bc7 repeat its copy loop and fingerprint in the harness.

| Tables x ids, width, ranges | 3d58bc7 | Before | Changes 1 and 2 | And 3 |
|---|---|---|---|---|
| 2 x 256, 1, 4 | 8.4, 8.2 | 8.2, 13.4 | 7.9, 11.0 | 6.4, 8.7 |
| 2 x 256, 8, 4 | 9.2, 10.8 | 11.5, 19.0 | 11.4, 17.3 | 9.4, 12.5 |
| 2 x 512 skewed, 16, 64 | 32, 39 | 42, 56 | 34, 46 | 30, 40 |
| 2 x 256, 64, 4 | 10.5, 17.4 | 10.2, 19.1 | 10.3, 19.5 | 10.0, 15.3 |
| 2 x 1,024 skewed, 64, 64 | 76, 106 | 79, 115 | 69, 103 | 66, 86 |
| 2 x 256, 1,024, 4 | 51, 167 | 49, 120 | 50, 122 | 50, 126 |
| 32 x 4, 64, 4 | 5.1, 9.3 | 9.7, 16.7 | 7.3, 13.9 | 6.5, 12.2 |
| 26 x 512 skewed, 32, 64 | 617, 687 | 901, 1,125 | 758, 850 | 605, 753 |
| 26 x 512 skewed, 4, 64 | 336, 381 | 516, 650 | 364, 417 | 277, 325 |

The worst case had not been timed before: many tables on many ranges, where a section has a few rows.

## Changes

1. Each pass over a request found the end of each section with two binary searches, whose branches were mispredicted. The search for duplicates now records these ends, in 4 bytes per id.
2. The gradient norm of the training statistics sampled 1,024 values, which at width 1 are as many calls. It now samples about 16 rows at most.
3. The copies of float32 rows have a constant width for 1, 4, 8, 16, 32, 64 and 128 floats. The fingerprint is unchanged.

## What remains

Sections of one row still cost 1.3 times as much, about 15 ns more each. In a profile of a lone Python worker on a busy machine, where each wake-up finds cold caches,
the client and the servers each had 6% more samples than with 3d58bc7 before these changes, spread over dozens of functions.
