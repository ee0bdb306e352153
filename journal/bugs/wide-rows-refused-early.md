# A push of very wide rows was refused at a third of the documented size

**Found by** an independent, model-run check of the servers.

**Cause.** A head refused a push that exceeded its range's share of the spare memory. A few hundred rows of 256 KiB spread unevenly over 64 ranges, although evenly over the servers.

**Fix.** If the whole push fits, by its total number of rows and the width of those in the fragment, a range may exceed its share by five standard deviations. Ids that are chosen to fall into one range are still refused.

**Test.** `test_a_push_of_few_wide_rows_may_take_most_of_the_spare_memory`.
