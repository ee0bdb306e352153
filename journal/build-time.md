# Build time

A new user waits for a full build before the demo starts, possibly on two cores. At 140 source files, the release build
with its tests took 20 CPU minutes, and even small files took 10 s each.

All figures are single runs of g++ 14 at `-O3` on a heavily loaded machine, in user plus system CPU time.

| Change, cumulative | `net/socket.cc` | `chain/admission.cc` | `membership/detection/failure_detector.cc` |
|---|---|---|---|
| fmt in header-only mode | 10.4 s | 11.2 s | 11.3 s |
| fmt compiled once | 3.6 s | 5.6 s | 5.3 s |
| Precompiled standard, Boost and fmt headers (9 s once) | 1.9 s | 2.4 s | 3.9 s |

Compiling the 17 files of `session/` as one translation unit then took 16 s instead of 45 s. Unity batches of eight
files, together with `-O1` for test sources and a CLI11 that is compiled once, reduced the whole build, by then about
190 files, from 17 to about 8 CPU minutes. The costs are slower rebuilds of a single file, and names in anonymous
namespaces that must be unique within a module. clang-tidy parses each file alone and without precompiled headers, so
it still finds missing includes.

## Rejected

- **mold.** GNU ld links a small test in 0.4 s, so there was little to gain. With mold 2.40, an executable that combined
  a static libstdc++ with the shared GoogleTest library crashed in `std::ios_base::Init`.
- **One precompiled header for all optimization levels.** GCC rejects a header compiled at `-O3` in a file compiled at
  `-O1`, so the tests have their own.
