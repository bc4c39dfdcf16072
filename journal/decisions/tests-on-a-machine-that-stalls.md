# Tests on a machine that stalls

## The problem

Five tests on the real clock failed in one full run, of 1,657. The lab reported that its switch had relayed packets 100 ms late, and kernel TCP missed its deadline of two seconds too.

## Does the suite cause such spells?

No evidence says so. Stages on the real clock start after all builds, each on its own four cores and with its files in memory. The stolen time in `/proc/stat` was logged each second for an hour, on a virtual machine of 32 cores:

| Ten minutes | 1st | 2nd | 3rd | 4th | 5th | 6th | 7th |
|---|---|---|---|---|---|---|---|
| Cores wanted | 28 | 32 | 26 | 31 | 32 | 30 | 31 |
| Stolen | 23.8% | 6.8% | 4.3% | 2.1% | 1.0% | 0.5% | 0.1% |

The load was about the same throughout, with compilers, QEMU and hundreds of namespaces. The worst second lost 78%. While the share was high it was nearly equal on all cores, and was 10% even with under four cores wanted. So it comes from the host's other tenants.
The failed run kept no such log, so that its spell was of this kind is an inference.

**A wrong guess:** that "100 ms" was the period of a CPU quota. The figure was only the edge of a histogram's bucket.

## Finding the tests

`scripts/stall` freezes a runner's descendants at random. The runs had six to eight tests at a time on four cores.

| Frozen | Tests | Failed by the freezes |
|---|---|---|
| 20% of the time, for 100 to 300 ms | 1,658 in Rust | 10 |
| 25%, for 100 to 300 ms | Python's and the networks' | 1 |
| 60%, for 50 to 150 ms, after the first fixes | 1,692 in Rust | 13 |
| The same | Python's | 2 |

A signal is not quite a stall. It fails a `recv` that has a timeout, which ended four tests' relays, and it counts as a waking. So three tests in `wakings.rs` fail under the script, and are unchanged.

## Options

| Option | Verdict |
|---|---|
| Wider limits | They would be wider on a calm machine too |
| Run a failed test again if the machine stalled | A stall is also when a call might run twice, and a second run would hide that |
| Preload a clock that stands still | Not built. The kernel's timers, TCP and Go would not follow it |
| A count, an order or a virtual clock | **Taken** wherever the time is not itself the promise |
| A stopwatch that leaves out the machine's stalls | **Taken** for time limits. With no stall the limit is as before |
| Excuse one assertion after a stall longer than its slack, and print that | **Taken** where the product's own deadline decides the outcome. Whole and Once are never excused |
| Start no test while over a quarter of the time is stolen | **Taken.** In the log above, that would have applied to 253 seconds of 3,979. It does nothing for a test that has begun |

**The cost.** The stopwatch adds up the stalls of all of a test's cores, so on a machine that is never calm those assertions can miss a fault. The log then has their `SKIPPED` lines.

[An independent review](../runs/the-check-of-tests-after-the-old-lane.md) found that it also excused a test's own load, unless the test ran as root. A wait for a core now counts as no stall.

**A mistake.** The first cure of the relays began the `recv` again with its whole timeout. Under steady freezes that never ran out, and a test hung.

## Left

`short_frames_of_responses_that_nobody_reads_take_little_memory_and_end_no_call` ran into its 20 s guard against hangs in the last run. The tests of Go and C in `lab/languages` have not run under the script.
A run finds only the tests whose weak moment meets a freeze, so further runs will find more.
