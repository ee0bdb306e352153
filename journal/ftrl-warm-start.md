# Assigning a row under FTRL

## Problem

FTRL computes each value from a linear term and the learning rate. Assignment reset that term to 0, so the next step erased
the row, even with a gradient of 0.

## Options

1. Compute the term at assignment. It fits only one learning rate: a warm-up that starts at a thousandth of the table's rate
   would scale the row by a thousandth. Computing it at the first step instead scales the row up as the rate grows. Not built.
2. Mark the term as implied by the value, with -0.0, and derive it at every step until the value becomes 0. At a constant
   rate this equals option 1. It needs no memory, and no existing row has the marker. Chosen.

The first version had one loop for all rows. At dim 1,024 it took 540 to 648 ns per row instead of 334 to 437 ns (three
alternating runs of `store_benchmark kernels`), and GCC 12 did not vectorize it. Rows without a marker now take the old loop.

Logs of format version 1 contain assignments, whose replay must give the rows that were served. Those keep their section kind
and their old meaning.
