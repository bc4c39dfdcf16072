# The targets of version 0.2

Each target beside what was measured. **Most targets for speed were missed.** The main job's flood P99 is 0.48 of careful TCP's, for a target of 0.33, and its range overlaps that of the last release, bcfcbf23.
The clear gains are the hot host, overloaded servers, pages, streams and dead hosts. The main job costs 15% more processor time than it did.

All runs were on VMs with 32 cores of an AMD EPYC. *0.2.0* is e66b3770 where no other source is linked. Ratios are of medians, and cells with commas list every run.
bcfcbf23 ran in turn with it, and its ratios are to the same runs of TCP. Figures in brackets are earlier ones, from when the targets were set. **The first version, 748e6fc, has none of these loads in its lab**, and so is [compared apart](#the-first-version).

## Calls

| Over TCP's | Target | bcfcbf23 | 0.2.0 | |
|---|---|---|---|---|
| The main job's flood P99, over careful TCP's | 0.33 | 0.56 | 0.48. Each run: 0.34 to 0.62 | Missed |
| With no priorities | 0.4 | 0.61 | 0.58. Each run: 0.31, 1.15, 0.64 | Missed |
| Pushing | 0.5 | 0.69 | 0.64 | Missed |
| On busy cores | 0.9 | 1.28 | 1.16 | Missed |
| Saturated calls a second; with owners, over TCP with owners | 1.6; 2.0 | Not measured (0.5) | 1.21; 1.28 | Missed |
| `busy`: CPU a call; step P99 | 0.85; 1.0 | 1.21; 2.20 | 1.03; 1.41 | Missed |
| `crowded`: the same | 1.2; 1.0 | 1.45; 1.79 | 1.39; 1.51 | Missed |
| `hot`: failed calls; step P99 | None; 1.0 | 526,776; over 1,000 | None; 1.13 | Failures met on a calm host, P99 missed |
| Every call to another peer: CPU | 1.0 | Not measured (1.1) | 1.15 | Missed |
| `busy` and `sparse` with an owner: CPU | 0.65; 0.8 | | Not measured | |
| Python's steps over pyzmq's: P50; the servers' CPU | 1.0; 1.0 | 1.06; 1.27 | 0.85; 0.89 | Met with asyncio. With threads 1.43; 1.90, and a tenth slower than bcfcbf23 |
| A million calls a second from 10,000 callers, on eight cores | | Not measured | [250,000 with no failure, and 48% fail at 500,000](../decisions/tuning-the-short-call.md#what-is-left-and-why) | Missed |
| Files that a call runs; locks at each end; tuned constants | 30; 1; 40 | (90; 11 in all; 97) | [166; 3 and 5; 120](../decisions/tuning-the-short-call.md#what-a-call-does) | Missed |

The rows of the mesh are of its one calm turn: see [below](#the-mesh).

## Overload

[Three runs of the final code](overload-at-the-release.md#the-final-code), not in turn with bcfcbf23. Python's handlers were not measured again.

| At two and four times the capacity | Target | bcfcbf23 | Measured | |
|---|---|---|---|---|
| Blocking handlers of 200 us: share of the best rate | 90%, none unknown, P99 under 300 ms | (27%; 16%) | 95% or more, none, 230 to 253 ms | Met |
| Of 20 ms: calls a second | 45 | (0) | 49 | Met |
| 64 callers: calls in whole steps | 425 | (21) | Blocking 411 to 426, async 411 to 444 | Met in two runs of six |
| A mesh of 48 on three cores | 85%; 55% | (37 to 71%; 0 to 40%) | 79, 88, 100%; 35 to 39% | Met in two runs; missed |
| Back to normal: a server; the mesh | 0.3 s; 3.3 s | (1 to 3.6; 5.3) | 0.16 to 0.22; 3.3 to 4.5 | Met; met in one run |
| A load that fits gets no error: a burst; a quota | None | | 0, 0, 0; about 41,000 of 144,000, simulated | Met; missed |
| The scoreboard's errors, on held-out seeds | No more than bcfcbf23's | | Not measured on the final code | |

## Pages

[These ran in turn with bcfcbf23](../decisions/pushed-pages.md#against-the-targets), on a rig whose TLS is slower than that of `scripts/bench-bulk`.

| | Target | bcfcbf23 | 0.2.0 | |
|---|---|---|---|---|
| Floods of 16 KB over TLS: pulled; pushed | 1.15; 1.0 | 0.51; 0.24 | 1.03; 0.71 | Missed |
| Pulled floods of 64 KB to 64 MB | 1.0 | 0.81 to 2.22 | 1.38 to 1.77 | Met on that rig. `bench-bulk` has 0.95 at 1 MB, and 1.04 or more elsewhere. Pulls of 4 MB fell from 57 to 46 Gbit/s |
| Pushed floods of those sizes | 1.0 | 0.38 to 1.73 | 0.89 to 1.33 | Missed under 1 MB |
| Lone calls of 16 to 256 KB | 1.2 | 0.37 to 1.02 | 0.55 to 1.69 | Met in two cases of six |
| Step P99 beside pulled pages, over the quiet one | 2 | (9 to 12) | 2.1 at 10 Gbit/s, 6.2 at 25 | Missed |
| Pushes of 100 KB on two cores, with no failure | 4 Gbit/s | (Under 2) | 1.8, with failures | Missed |
| Into four cores | 100 Gbit/s | (54 into three) | 50 | Missed |
| `starve` on four cores; a mesh of pages: failed calls | None | Not measured | 2,862 to 7,231; 1,355 to 7,726 | Missed |
| The main job at 100 Gbit/s, and pages through the bindings, the cache and vLLM | | | Not measured | |

## Streams

[Three runs](streams-and-grpc-on-the-new-lane.md), shortly before the final code, and not in turn with bcfcbf23.

| | Target | bcfcbf23 | Measured | |
|---|---|---|---|---|
| CPU a token over pyzmq's | 0.5 | (2.4) | 0.84 | Missed |
| A token's median delay over pyzmq's | 1 | (14) | 0.79 | Met |
| 400 idle streams; 19,200: share of a core | 3%; 25% | (35%) | Rust 4.7%; 71%. Python 6.5%; 88% | Missed |
| `lbgrpc` over grpc-go: P50; CPU | 1; 1 | (4.1; 3 to 6) | 1.14; 1.20 | Missed |
| tonic over stock tonic: the same | 1; 1 | Not measured | 1.06; 0.97 | Missed; met |
| grpcio through the proxies: CPU | 1.5 | (3) | 1.77 | Missed |
| Token P99 in the flood, over the quiet one | 2 | Not measured | 1.25, 1.84, 2.10 | Met in two runs |

## Fleet

Only the pause was repeated on the final code. Each link has its commit and runs.

| | Target | bcfcbf23 | Measured | |
|---|---|---|---|---|
| [Lookups among 19,200 peers](../decisions/many-quiet-peers.md#lookups): packets a call | 2.3 | 3.8 | 2.25 | Met |
| Their CPU; step P50, over TCP's | 0.9; 1.0 | 2.4; 2.2 | 1.5; 1.4 | Missed |
| [One dead host](../decisions/one-monitor-of-liveness.md#figures): stalled steps | 5 | Without end | 7, 2, 4 | Met in two runs |
| A dead rack: stalled steps | 100 | 741 to 811 | 118, 111, 96 | Met in one run |
| [19,200 callers](../decisions/many-quiet-peers.md#a-hot-server): failed; back from a pause | None; TCP's 293 ms | None; 1,032 ms | None; [757 to 1,507 ms](overload-at-the-release.md#the-final-code) | Met; missed |
| [The main job in a pod](../decisions/ordinary-pods.md): P99; goodput, over those outside | 1.25; 0.95 | Not measured | 1.0; 0.98 | Met |
| [Faults on separate machines](faults-on-separate-machines.md): calls that are wrong, late, or fail between healthy hosts | None | Thousands late and failed, near the VMs' limit | None wrong. At half of that limit, none late or failed on VMs of two cores, and some on those of one | Met on two cores |

## Certificates and TCP

bcfcbf23 has neither. [The decision](../decisions/tcp-below-the-lanes.md#what-was-asked-for-and-what-shows-it) has the evidence for each demand.

| | Target | Measured | |
|---|---|---|---|
| A warm call with certificates | As with a key | The ranges overlap, but cannot rule out a fifth more | Not shown |
| The first fallback | Under 1 s | 0.32 s, and 1.14 s at a round trip of 100 ms | Met nearby |
| A quiet step over TCP, over the lab's TCP | 1.3 | 1.35 (1.23 to 1.52) | Missed |
| Shards over TCP, over TLS | 0.7 | 1.1 or more, on earlier code | Met |

## The promises

[The last audit](the-audit-of-version-0.2.md) ran three new seeds, on cores that builds and tests shared.

| | Verdict |
|---|---|
| Whole | Held |
| Ends | **Broken**, by up to 0.35 s after a pause of the caller, and once by 0.7 s on busy cores. In Go it held by the audit's rules. Many calls also end late in [a mesh at four times its capacity](overload-at-the-release.md#the-final-code) |
| Once | Held |
| Fast | Not shown there. Its three scenes were then run on idle cores, with the new seed 81234. With priorities it held: P99 was 4.0 to 5.0 times the unloaded median. Without them it was **10.1 and 11.3 times**. TCP's short calls, at the same priority, were quicker in all six |
| Moves | **Broken**, by 178 needless errors and one request of 673 ms |
| The narrower ones | Of all 191, the whole seed broke 16 and did not judge 28. A cache lost confirmed values (P69), and steps were shed in part (P25) |

## What each search found

| Search | Finds | Wrong results among them |
|---|---|---|
| [Three reviews of the cures](three-reviews-of-the-cures.md) | 20 | 9 |
| [Four of streams, certificates and the new lane](four-reviews-of-streams-certificates-and-the-new-lane.md) | 25 | 7 |
| Two of pulled pages, idempotent methods and the fallback to TCP | 9 | None |
| One of the lane, pages and failover, over 2.5 million calls and 807 faults | 3, of which one is mended and one in part | None |
| One of TCP's new handshake, pushed pages and tracing, over 7.6 million calls and about 760 faults | 3, of which one is mended | None |
| The last audit | 3 that were not known, and [have no test](faults-that-have-no-test.md) | None, but a cache lost values |

## The house

| | Target | bcfcbf23 | 0.2.0 | |
|---|---|---|---|---|
| Lines of the product, by `scripts/count-source` | No more | 83,756 | 106,852 | Missed |
| Open bugs | 40 | 86 | 81 | Missed |
| Cycles of imports in the runtime | None | One large one | [None between its four folders](../decisions/the-runtimes-folders.md), but some within them | In part |
| One launcher and one TCP baseline in the lab | | | Not done | Missed |
| A stranger finds the way natural | | | [At both ends, but not in the middle](a-stranger-follows-a-call-and-a-page.md) | In part |

## The first version

748e6fc has only the software switch, and no rival. So each version ran `lanebreak lab steps --warm` in its own lab, in turn, on seeds 1401 to 1403. The labs differ, so part of any change is theirs.
The new build was 8ebe5bc5, before pushed pages and the last tuning of calls.

| Hosts | Version | Flood P50, us | Flood P99 | Quiet P99 | Gbit/s | Seconds stolen |
|---|---|---|---|---|---|---|
| That sleep | 748e6fc, `--sleeping-hosts` | 1,193; 1,069; 1,014 | 4,066; 3,269; 4,796 | 3,211; 3,095; 3,635 | 6.95; 7.48; 7.61 | 1.1; 0.3; 0.1 |
| | New, the defaults | 1,039; 896; 927 | **2,456; 1,893; 1,939** | 2,263; 3,617; 5,240 | 7.05; 6.98; 7.10 | 1.8; 0.1; 0.1 |
| That poll | 748e6fc | 595; 582; 443 | 2,401; 1,844; 1,581 | 2,286; 1,823; 1,438 | 5.75; 6.64; 7.01 | 8.9; 2.1; 0.2 |
| | New, `--hosts tuned` | 472; 429; 464 | **1,167; 905; 4,265** | 1,075; 878; 11,700 | 7.19; 6.86; 6.15 | 1.6; 0.1; 10.7 |

So the flood P99 has halved with the defaults, at 6% less goodput. The new build's last run **failed 16 calls**, while the hypervisor took the most time. No other run failed any.

## Every run

### The main job

`unshare -Ur lanebreak figures NAME --quick`, on seeds 1501 to 1506 for `default`, and the odd ones for `tcp-dscp` and the others. Times are in microseconds, and steal is in percent.

| Experiment | Transport | Quiet P50 | Quiet P99 | Flood P50 | Flood P99 | Gbit/s | CPU a step | Failed | Steal |
|---|---|---|---|---|---|---|---|---|---|
| `default` | bcfcbf23 | 520, 464, 519, 484, 529, 538 | 1688, 1634, 1253, 1159, 1195, 1442 | 639, 620, 647, 618, 663, 735 | 1312, 1239, 1354, 2035, 1567, 1620 | 9.14, 8.94, 9.09, 9.10, 9.09, 9.12 | 1573, 1532, 1556, 1557, 1628, 1639 | 0, 0, 0, 0, 0, 0 | 0, 0.01, 0.01, 0.01, 0.03, 0.03 |
| `default` | 0.2.0 | 469, 470, 428, 537, 551, 494 | 1367, 1333, 1575, 1360, 1520, 1335 | 604, 576, 555, 616, 638, 655 | 1519, 1250, 1212, 1269, 1249, 1399 | 9.03, 9.07, 9.07, 9.08, 9.01, 9.02 | 1780, 1737, 1673, 1837, 1880, 1826 | 0, 0, 0, 0, 0, 0 | 0.01, 0.01, 0.01, 0.01, 0.05, 0.06 |
| `default` | tcp-careful | 494, 514, 507, 532, 582, 598 | 1724, 1273, 1403, 1347, 1748, 1696 | 641, 677, 663, 748, 739, 738 | 3245, 2028, 3560, 2520, 2740, 2273 | 9.01, 9.13, 9.04, 8.99, 8.67, 8.93 | 1337, 1383, 1335, 1433, 1468, 1498 | 0, 0, 0, 0, 0, 0 | 0.01, 0.01, 0.01, 0.01, 0.01, 0.02 |
| `default` | tcp-dscp | 474, 535, 554 | 1192, 1882, 2040 | 900, 808, 965 | 3980, 2435, 4192 | 9.29, 9.32, 9.30 | 1327, 1374, 1427 | 0, 0, 0 | 0.01, 0.01, 0.03 |
| `fifo` | bcfcbf23 | 486, 477, 575 | 1288, 1158, 1649 | 738, 720, 847 | 1522, 1563, 1873 | 9.15, 9.15, 9.05 | 1492, 1524, 1677 | 0, 0, 0 | 0.01, 0.02, 0.07 |
| `fifo` | 0.2.0 | 444, 473, 518 | 1259, 1864, 1305 | 638, 719, 787 | 1260, 2945, 1491 | 9.03, 8.98, 9.04 | 1633, 1702, 1795 | 0, 0, 0 | 0.01, 0.02, 0.06 |
| `fifo` | tcp-careful | 487, 527, 557 | 1502, 1541, 2257 | 877, 862, 845 | 4043, 2568, 2313 | 8.97, 8.95, 8.79 | 1324, 1379, 1397 | 0, 0, 0 | 0.01, 0.01, 0.02 |
| `push` | bcfcbf23 | 483, 537, 588 | 1337, 1381, 1384 | 1037, 996, 1239 | 2322, 2634, 3620 | 8.71, 8.79, 8.80 | 1565, 1622, 1754 | 0, 0, 0 | 0.01, 0.01, 0.22 |
| `push` | 0.2.0 | 421, 496, 531 | 1247, 1175, 1319 | 967, 945, 1144 | 2069, 2436, 2522 | 8.60, 8.57, 8.64 | 1612, 1793, 1864 | 0, 0, 0 | 0.01, 0.03, 0.21 |
| `push` | tcp-careful | 494, 547, 542 | 1409, 1925, 1589 | 1125, 1172, 1214 | 3628, 4074, 3835 | 8.58, 8.54, 8.45 | 1343, 1389, 1420 | 0, 0, 0 | 0.01, 0.01, 0.03 |
| `busy` | bcfcbf23 | 1338, 2105, 2890 | 9294, 11762, 17130 | 3404, 3761, 4508 | 11393, 13854, 16747 | 6.63, 6.67, 6.75 | 1376, 1465, 1535 | 0, 0, 0 | 0.16, 0.05, 2.17 |
| `busy` | 0.2.0 | 1281, 1225, 2388 | 10194, 9231, 10807 | 2515, 3276, 3424 | 8695, 12545, 19947 | 6.68, 6.42, 6.48 | 1392, 1324, 1597 | 0, 0, 0 | 0.17, 0.37, 2.96 |
| `busy` | tcp-careful | 1250, 2232, 2843 | 9467, 10058, 24882 | 2756, 2718, 3256 | 9903, 11341, 10792 | 4.96, 4.96, 4.76 | 1281, 1265, 1329 | 0, 0, 1 | 0.05, 0.73, 2.44 |

### The mesh

`unshare -Ur lanebreak mesh LOAD --milliseconds 2000`. **From the new build's second turn on, the hypervisor took about a third of the time that the cores wanted.** Those runs are in italics, and were not repeated.

| Load | Transport | Thousands of calls a second | Failed | Step P50, us | P99 | CPU a call |
|---|---|---|---|---|---|---|
| `busy` | bcfcbf23 | 585 | None | 602, 610, *5186* | 1768, 1593, *21811* | 24.9, 25.1, *25.4* |
| | 0.2.0 | 585 | None | 507, *518, 3140* | 1135, *6279, 11544* | 21.1, *21.3, 23.5* |
| | TCP | 585 | None | 370, *4698, 3506* | 803, *16143, 11503* | 20.5, *21.8, 22.0* |
| `crowded` | bcfcbf23 | 20 | None | 771, 666, *1335* | 2566, 1719, *4686* | 80.9, 73.8, *107.6* |
| | 0.2.0 | 20 | None | 689, *1419, 1262* | 2170, *5307, 3846* | 77.2, *113.0, 105.5* |
| | TCP | 20 | None | 474, *764, 673* | 1435, *2355, 2128* | 55.7, *76.6, 70.6* |
| `hot` | bcfcbf23 | 1,000 | 526776, 506823, *1281027* | 953317, 1096441, *1086492* | 1805259, 1915794, *1977969* | 22.1, 22.1, *15.4* |
| | 0.2.0 | 1,000 | 0, *1528387, 118044* | 485, *760482, 2372* | 1755, *1953246, 106329* | 20.6, *12.6, 14.4* |
| | TCP | 1,000 | 0, *1769417, 1589620* | 369, *1951102, 1951093* | 1552, *4973944, 5377505* | 17.5, *5.3, 5.4* |
| `sparse` | 0.2.0 | 195 | None | 717, *19437, 6568* | 1878, *176813, 53078* | 47.2, *70.1, 66.7* |
| | TCP | 195 | None | 1075, *4013, 4585* | 3413, *12170, 15290* | 40.9, *60.6, 59.5* |
| `saturated` | 0.2.0 | 3827, *1068, 920* | None | 947, *3200, 3740* | 1679, *8161, 9405* | 6.2, *12.9, 14.3* |
| | TCP | 3157, *1191, 846* | None | 1160, *2919, 4124* | 1885, *6790, 9590* | 7.2, *11.6, 13.8* |
| With `--owners` | 0.2.0 | 4226, *1005, 802* | None | 862, *3358, 4266* | 1353, *9342, 11424* | 5.9, *13.9, 16.0* |
| | TCP | 3315, *810, 631* | None | 1103, *4301, 5585* | 1590, *10939, 12759* | 7.8, *17.5, 20.6* |

In the disturbed runs of `hot`, 39 calls of 0.2.0 ended late, 11,310 of bcfcbf23, and over a million of TCP in each. [Three calm runs of nearly this code](../decisions/tuning-the-short-call.md#each-change-alone) had a saturated rate of 1.18 to 1.25, and a hot P99 of 1.01 to 1.75.

### Python

`crates/python/bench/steps.py --seconds 1 --open-steps 1`, the new script with each version's package. The host was calm.

| | Version | P50, us | P99 | The caller's CPU | The servers' |
|---|---|---|---|---|---|
| asyncio | bcfcbf23 | 906, 931, 921 | 1445, 1444, 1508 | 778, 849, 842 | 2583, 2625, 2514 |
| | 0.2.0 | 702, 756, 743 | 1017, 1118, 1189 | 799, 861, 820 | 1698, 1863, 1858 |
| Threads | bcfcbf23 | 1138, 1191, 1120 | 1629, 1800, 1792 | 935, 978, 953 | 3617, 3754, 3587 |
| | 0.2.0 | 1159, 1253, 1298 | 1713, 1821, 1927 | 998, 1088, 1132 | 3707, 3944, 4038 |
| pyzmq | Beside bcfcbf23 | 810, 904, 869 | 1217, 1310, 1282 | 926, 1027, 993 | 1959, 2143, 2037 |
| | Beside 0.2.0 | 836, 922, 876 | 1168, 1289, 1296 | 952, 1075, 1013 | 1983, 2139, 2079 |

`lab/languages/bench.py calls` was given 10 s in each turn, and printed nothing in that time. So **Go's and C's own calls were not measured**. Nor were checkpoints to many hosts.

### Pulls

`scripts/bench-bulk 4 4 1500 100`, with 0.2.0 only. A limit of 28 s cut it off before its lone calls and pushes.

| Pulls | Gbit/s | Over TLS | Over TCP |
|---|---|---|---|
| 64 MB alone | 46.9, 33.9, 46.8 | 5.94, 3.87, 5.18 | 2.23, 1.25, 2.89 |
| 16 MB | 48.7, 45.9, 49.4 | 1.44, 1.50, 1.23 | 0.70, 0.89, 0.74 |
| 4 MB | 40.1, 37.4, 34.6 | 1.06, 1.04, 0.92 | 0.46, 0.49, 0.31 |
| 1 MB | 38.1, 31.2, 35.8 | 0.95, 0.69, 1.03 | 0.32, 0.33, 0.32 |
| 256 KB | 37.5, 36.1, 34.1 | 1.11, 1.07, 1.02 | 0.33, 0.66, 0.36 |
| 64 KB | 35.2, 38.3, 34.2 | 1.18, 1.12, 1.11 | 0.44, 0.59, 0.45 |
| 16 KB | 17.8, 22.5, 22.6 | 0.88, 0.91, 0.87 | 0.47, 0.60, 0.51 |
| 8 KB | 8.0, 9.1, 8.7 | 0.54, 0.61, 0.54 | 0.51, 0.48, 0.43 |
