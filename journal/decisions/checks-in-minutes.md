# Checks in minutes

## The problem

`scripts/test` took about 20 minutes on 32 cores. Its stages ran in sequence, the first failure hid the rest, and every test on the real clock ran [one at a time](../runs/tests-that-failed-by-chance.md), since they took each other's ports and cores.

## What was chosen

Nextest gives each test a process. `scripts/isolate` gives that a network and, on the real clock, four cores by a lock file. So a test sees what it saw before, an idle machine, only a smaller one, and eight run at once.
Linters and tests on a virtual clock run under `SCHED_IDLE`, and so fill the time in which the others sleep.

Times are from a fresh machine with 32 virtual cores, and a clean clone with nothing installed. *Apart* is the sum of the parts' own times in the same run, not a run of its own.

| Change | Apart | Now |
|---|---|---|
| 852 Rust tests on the real clock, in eight groups of cores | 948 s | 155 s |
| 27 files of Python tests, in the same groups | 300 s | inside those 155 s |
| Tests on a virtual clock, in idle time | 83 s | inside those 155 s |
| Go (43 s), the wheel (90 s) and nextest's own build (99 s), beside the build | 232 s | inside the build's 124 s |
| Clippy in a folder of its own, in idle time | not timed alone | ends with the tests |

Whole runs, while the code was changing:

| Cores | Start | Time | Result |
|---|---|---|---|
| 32 | clean | 4 min 41 s | Rust's tests passed. Python's did not run (below) |
| 32 | clean, on a host that withheld much of the time; then built, twice | 6 min 26 s; 2 min 44 s twice | The same five tests failed each time, from changes to what they quote or imitate |
| 32 | clean, with QEMU's stage and a branch under way; then built | 5 min 14 s; 3 min 4 s | 23 tests failed each time, with that branch |
| 2, of a busy machine | clean, with the tools installed | 55 min 13 s, of which the build took 31 | Every stage passed. This was before QEMU's stage (104 s on two cores), and with debug information |

Those runs showed no failure by chance. The tests of the branch were then run on pairs of cores, where two more failed, once each.
`more_pulls_to_relative_paths…` found 201 entries in a folder for 200. That came back in none of 30 runs alone, and in 21 of 120 with three at once on two cores. By reading, a commit ignores a removal that found no descriptor, and leaves its hidden folder.
The other caller's `exists` in `no_member_exhausts_a_cache` ran out of time, which was not traced.

## Options

| Option | Result |
|---|---|
| Cores of their own for only a listed few tests | Not built. Every call has a deadline of 2 s, so nearly every test watches the clock, and the list would be found one chance failure at a time. On shared cores at a load of 100, `senders_behind_a_full_link…` failed 2 runs of 3; on cores of its own, none of 16 |
| Two cores a test | Not tried. It would halve the 155 s at best, but an endpoint has fewer partitions on fewer cores, and the tests should meet several |
| Nextest's slot numbers in place of lock files | Python, the doctests and QEMU could not share the groups |
| pytest-xdist | Its workers would share one network, or hold their cores to the end. The longest file takes 68 s, so files are fine enough |
| Nextest from a prebuilt package | It needs a second package manager. `cargo install --debug` takes 7 minutes of a core, once a machine, beside the build |

Compiling is most of the processor time, which is what counts on two cores. One test program (`streams`), three times each on a busy machine, in seconds of a core:

| Flags | Seconds | |
|---|---|---|
| `opt-level = 2`, line tables | 33, 38, 29 | as it was |
| **No debug information** | 22, 33, 24 | chosen |
| That, and `lto = "off"` | 19, 24, 25 | Little more, and it would change the speed of what is tested |
| That, and `opt-level = 1` | 27, 29, 19 | The same |

## Wrong guesses

- Starting all of Python's files at once looked harmless, since each waits for cores. On two cores they all went before the first Rust test, whose time limit ran meanwhile: it waited over 240 s. Only as many start as there are groups.
- Python first ran with `-p no:cacheprovider`. That makes `cache_dir` an unknown option, and so an error: no test ran, and the stage failed.

## What changed for the tests

No limit, load or seed changed. On a large machine a test now sees four cores, where it saw all, so a default endpoint has four express partitions in place of eight.
`cargo nextest run` without a profile still gives every core. [The marks that could never fail](../runs/tests-changed-checks.md) were made to decide.

## Cost

A backtrace has no line numbers, unless `CARGO_PROFILE_DEV_DEBUG=line-tables-only` is set. Nextest's wrapper scripts are still marked experimental.
