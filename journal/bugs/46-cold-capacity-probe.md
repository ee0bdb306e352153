# `bench --find-capacity` trusted a cold first probe

- **Found by:** an independent, model-run check of the benchmarks.
- **Symptom:** It reported too low a capacity.
- **Cause:** A cold cluster misses the latency bound at any load, and the first miss bounded the search.
- **Fix:** A failed first probe is repeated.
- **Cost:** Up to 2 s.
- **Test:** tests/unit/bench/report_test.cc: `AColdFirstProbeDoesNotBoundTheResult`
