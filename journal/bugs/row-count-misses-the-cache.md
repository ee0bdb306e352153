# Counting a push's rows slowed the servers with many tables

- **Found by** timing `benchmarks/torch_step.py` against release 0.4.0, and profiling its client's step.
- **Symptom.** With 26 tables and 512 ids each, the servers took 7 to 30% more CPU time in four pairs of runs on a loaded machine. Python made 3% more calls in a job's step, and `python_overhead.py` was unchanged.
- **Cause.** The largest part was `count_rows` in `TableSet::apply_fragment`. It walked the sections before they were prefetched, so each header missed the cache.
- **Fix.** It runs after the sections are applied. Its share of the servers' own samples fell from 6.1% to 0.5%; in 0.4.0 it was 0.2%. The whole step was not timed again.
- **Test.** None, because only the speed differs.
