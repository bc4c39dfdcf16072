# The one lane beside the release

9bc6159f beside the release, bcfcbf23: release builds on 32 virtual cores of an AMD EPYC, three runs each, in turn, with no warm-up.
Cells give every run in order. Targets are those of issues 71 (calls), 72 (overload) and 73 (pages).

**The first run of 9bc6159f was disturbed:** its virtual cores waited 70 s for real ones, against 4 to 13 s in the five other runs, and TCP failed calls in it too.

## The main job: worse than the release

`unshare -Ur lanebreak figures default --quick --transports lanebreak,tcp-careful`. No call failed.

| | bcfcbf23 | 9bc6159f | Target |
|---|---|---|---|
| Flood P99 over careful TCP's | 0.35, 0.34, 0.38 | 2.71, 0.44, 0.87 | 0.33: missed |
| Flood P99, us | 1,290, 1,396, 1,310 | 13,114, 1,589, 2,428 | |
| Careful TCP's | 3,648, 4,051, 3,455 | 4,834, 3,617, 2,797 | |
| Flood P50, us | 651, 708, 637 | 2,205, 633, 630 | |
| Goodput, Gbit/s | 9.13, 9.09, 9.12 | 7.24, 9.01, 8.92 | |
| Careful TCP's | 8.79, 8.87, 8.85 | 8.62, 9.07, 8.94 | |
| CPU a step, us | 1,623, 1,752, 1,616 | 2,109, 1,748, 1,892 | |
| Careful TCP's | 1,485, 1,444, 1,433 | 1,585, 1,387, 1,399 | |
| Steal in Lanebreak's turn, % | 0.01, 0.04, 0.04 | 5.87, 0.07, 0.54 | |

The P99 rises with steal, so these runs do not settle the size of the loss. The calmest is still above all three of the release.

## The hot host

`unshare -Ur lanebreak mesh hot --milliseconds 1000`

| | bcfcbf23 | 9bc6159f | Target |
|---|---|---|---|
| Failed calls | 140,744, 202,134, 268,499 | 375,951, 0, 0 | none: met in two runs |
| TCP's | 0, 0, 0 | 865,794, 0, 0 | |
| Step P99, ms | 1,661, 1,751, 1,733 | 1,426, 4.8, 3.4 | |
| Over TCP's | 591, 811, 706 | 0.40 (both failed), 1.90, 0.61 | 1.0: unsettled |
| Step P50, ms | 1,250, 1,057, 1,162 | 3.0, 0.81, 0.75 | |
| CPU a call over TCP's | 1.18, 1.13, 1.08 | 2.76, 1.19, 1.21 | |

A send thread that polls for answers (1ec1c286) had taken this P99 from 2.2 to 4.2 ms. With its guard, 2.2 ms was not seen again. The guard was not timed alone.

## Pulled pages

The first 13 rows of `scripts/bench-bulk 4 4 1500 200`. A dash is a load that the release's lab lacks. Verdicts are by the median.

| Load | bcfcbf23, Gbit/s | Over TLS | 9bc6159f, Gbit/s | Over TLS | Target |
|---|---|---|---|---|---|
| Flood of 8 KB | - | - | 6.9, 9.5, 9.8 | 0.56, 0.73, 0.67 | 1.0: missed |
| 16 KB | 9.9, 10.3, 11.7 | 0.44, 0.49, 0.59 | 10.8, 29.4, 22.3 | 0.64, 1.01, 1.02 | 1.15: missed |
| 64 KB | 18.9, 23.4, 25.5 | 0.64, 0.73, 0.66 | 23.0, 36.1, 20.4 | 0.81, 1.08, 0.60 | 1.0: missed |
| 256 KB | 27.5, 28.0, 26.0 | 0.82, 0.83, 0.69 | 27.8, 42.7, 34.3 | 0.83, 1.00, 1.13 | 1.0: level |
| 1 MB | - | - | 23.2, 38.0, 35.4 | 0.63, 1.02, 1.03 | 1.0: level |
| 4 MB | - | - | 29.8, 37.7, 29.6 | 1.11, 1.00, 0.95 | 1.0: level |
| 16 MB | 32.1, 36.4, 43.7 | 0.76, 1.22, 1.21 | 31.8, 37.0, 38.8 | 1.01, 0.93, 1.16 | 1.0: level |
| Lone 8 KB | 0.5, 0.6, 0.6 | 0.99, 1.07, 0.98 | 0.6, 0.7, 0.4 | 0.91, 1.12, 0.77 | 1.0: missed |
| 16 KB | 0.9, 1.1, 0.9 | 0.95, 1.13, 0.91 | 1.1, 1.1, 0.8 | 1.15, 1.30, 0.94 | 1.2: missed |
| 64 KB | - | - | 3.5, 3.1, 3.2 | 1.60, 1.13, 1.54 | 1.2: met |
| 128 KB | 2.1, 2.3, 2.5 | 0.53, 0.54, 0.54 | not in its lab | | |
| 256 KB | - | - | 7.6, 8.5, 5.2 | 1.47, 1.82, 1.51 | 1.2: met |
| 512 KB | 5.6, 7.7, 5.2 | 0.74, 0.99, 0.90 | not in its lab | | |
| 1 MB | - | - | 10.5, 9.5, 12.9 | 1.24, 1.20, 1.88 | 1.0: met |
| 64 MB | 35.8, 30.1, 38.7 | 4.46, 3.56, 5.09 | 32.6, 33.4, 35.3 | 4.77, 4.48, 4.01 | 1.0: met |

Pushes were not measured.

## Calls and overload

A second set of three runs, of 9bc6159f only. The release's figures are quoted from the issues, and were not measured again.
Each command follows `unshare -Ur lanebreak`. Ratios are over TCP's in the same run.

| Command | Figure | Release | 9bc6159f | Target |
|---|---|---|---|---|
| `mesh saturated --milliseconds 2000` | Calls a second | 0.5 | 1.22, 1.10, 1.18 | 1.6: missed |
| | In millions | | 3.22, 2.91, 3.04 | |
| The same with `--owners` | Calls a second | | 1.40, 1.29, 1.20 | 2.0: missed |
| | Over TCP with owners | | 1.34, 1.39, 1.26 | |
| `mesh busy --milliseconds 2000` | CPU a call | 1.21 | 1.02, 1.02, 1.02 | 0.85: missed |
| | Step P99 | 1.7 | 0.97, 1.44, 0.97 | 1.0: met in two runs |
| | Step P50 | | 1.27, 1.40, 1.25 | |
| `mesh overload --blocking --light 20 --times 2,4 --transport lanebreak` | Good calls a second, at 2 times | 27% | 4,018, 3,866, 4,091 | 90% of the best rate: see below |
| | At 4 times | 16% | 3,984, 3,940, 4,054 | |
| | P99 at 2 times, ms | | 239, 259, 283 | 300: met |
| | At 4 times | | 295, 241, 250 | 300: met |
| | Unknown outcomes, and the light caller's losses | | none | none: met |
| `mesh crowded --hosts 48 --cores 3 --rate 140000 --times 1,2 --transport lanebreak` | Failed calls at 140,000 a second | | 0, 0, 0 | none: met |
| | Share of that rate kept at twice the load | 37 to 71% | 24%, 37%, 41% | 85%: missed |
| | Unknown outcomes there | | 61,600, 69,554, 67,264 | |
| `figures pages-10 --quick --transports lanebreak` | Failed calls | | 0, 0, 0 | |
| | Flood P99, us | | 2,875, 3,835, 3,490 | twice the quiet one, which was not recorded |
| | Dropped, % | | 0.76, 0.99, 1.14 | 0.1, at a port of 1 MB |
| | Goodput, Gbit/s | | 7.89, 8.06, 8.15 | |

- The overloaded server keeps 98% or more of the better of its two rates. It was not run at its capacity, so its best rate may be higher: the good calls are 77 to 82% of the 5,000 that handlers of 200 us allow.
- The release's 37 to 71% in the crowded mesh is of its own capacity, on another rig, so it is not the same load.

## The main job again, on a calm host

The runs of the main job above met stolen time. These six runs of each, in turn, did not. They compare 39294841 with the same code less [the send thread that polls](../decisions/send-threads-read-the-answers.md), which stays.

| | With it | Without |
|---|---|---|
| Flood P99, us | 1,219; 1,159; 1,180; 1,334; 1,251; 1,170 | 1,251; 1,572; 1,348; 1,389; 1,161; 1,282 |
| `tcp-careful`'s, in the same runs | 2,366; 2,604; 3,500; 2,893; 3,332; 1,814 | 3,326; 4,401; 3,279; 3,176; 3,977; 2,189 |
| CPU a step, us | 1,580 to 1,720 | 1,433 to 1,590 |
| Goodput, Gbit/s | 8.86 to 9.07 | 8.92 to 9.07 |

So the ratio to TCP is 0.34 to 0.64, with a median of 0.45, for a target of 0.33. TCP's own P99 varies more than ours.
