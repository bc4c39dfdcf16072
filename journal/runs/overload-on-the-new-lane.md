# Overload on the new lane

What [the gates](../decisions/gates.md) do. **They cure a server that is short of processor time, half cure the mesh, and are worse than the old lane in the network.** The network has since gone [back to windows](windows-on-the-new-lane.md).

## Real processes

70e12a4d on an idle 32-core VM, with and without `LANEBREAK_LANE=bundles`, three runs each in turn. The loads ran side by side, each on cores of its own. A cell has the range.
The old lane is that commit's, with its handler pool, since the lab of bcfcbf23 lacks these loads. Three mends came afterwards, for the rows marked †, and have **not** been run on real processes.

    lanebreak mesh overload --blocking --light 20
    lanebreak mesh overload --blocking --burn-microseconds 20000
    lanebreak mesh overload --hosts 65 --step-calls 12 --burn-microseconds 2000 --times 4 [--blocking]
    lanebreak mesh overload --rate 2300 --times 1 --burst 8 --warm-up-milliseconds 3000     # or 2000 and 400
    lanebreak mesh crowded --hosts 48 --cores 3 --rate 140000 --times 1,2,4
    scripts/bench-python-overload --times 2 4 [--asyncio] [--burn-microseconds 20000]

| At two and four times the capacity, unless said | Old lane | New lane | Target |
|---|---|---|---|
| Blocking handlers of 200 us: calls a second | 2,707 to 4,108 | 3,758 to 4,150, which is 91% of the best or more | 90% |
| ...unknown; P99; the light caller's losses | 1,733 to 64,014; 1.3 to 1.9 s; 4 to 115 | 0; 203 to 253 ms; 0 | 0; 300 ms; 0 |
| Of 20 ms: calls a second | 45 to 47 | 48 | 45 |
| 64 callers at four times, in whole steps: blocking | 0 to 15 | 438 to 468 | 425 |
| ...async; unknown | 12 to 15; about 14,000 | **384** to 432; about 3,000 | 425 |
| Mesh at 280,000 a second, as a share of 140,000 | 40 to 60% | **68 to 71%** | 85% |
| ...at 560,000 | 4 to 6% | **39 to 48%** | 55% |
| ...unknown, at each | 80,000 to 108,000; about 94,000 | 2,200 to 5,400; about 6,000 | |
| Mesh at 140,000: failed | 0; 28,649; 274,126 | 0 | 0 |
| Back to normal: a server | 1.3 to 2.0 s | 0.18, 0.22 and **0.49 s** | 0.3 s |
| ...the mesh, at 70,000 after eight times that | over 5.9 s | **over 5.9 s**, with over 100,000 unknown | 3.3 s |
| A burst of eight times for 0.4 s: failed † | 0 | 0, 0 and **173** | 0 |
| Python on threads, 200 us: calls a second; unknown; P99 | 1,592 to 1,777; over 4,700; 1.9 s or more | 3,461 to 3,604; 0; 192 to 198 ms | |
| Python with asyncio, the same | 3,026 to 3,604; over 20,000; 1.9 s | 3,779 to 3,898; 0; 232 to **349 ms** | |
| ...the light caller, in both † | loses calls in all 12 runs | **loses half in 3 runs of 12** | none |
| Python, 20 ms: calls a second; unknown | 42 to 50; 0 to 15 | 48 to 52; **0 to 53** | 45; 0 |

Neither lane failed a call of the mesh at 100,000 or 120,000 a second. TCP, in the old lane's turns, ended calls late or failed them at 140,000 in every run.
The load's own threads share the mesh's three cores, so it cannot keep all of its rate. How much they take was not measured here.

`figures quota`, a pause and jitter were not run on real processes. The last two pass on the virtual hosts of `bundles/tests/gates.rs`. In the simulator's mesh with a quota about 90,000 calls fail, where the old lane's test allows 75,000.

## The simulator

`lanebreak scoreboard --held-out`, ordinary loads: bcfcbf23, and then the new lane at 30b6a5bd. That also has its other changes, such as a handshake for every quiet peer.
These seeds were run three times, and two mends were chosen after seeing their sums, so they are no longer wholly held out.

| | Loads that fail | Errors and bystanders | Unknown | Goodput |
|---|---|---|---|---|
| `fitting`, `slow-peers`, `late-callers`: 219 | 0, 0 | 0, 0 | 0, 0 | the same |
| `outages`, 54 | 1, 1 | 19, 10 | 20, 167 | the same |
| `meshes`, 36 | 3, **11** | 23, **41,306** | 4, 905 | x0.98 |
| `storms` and `mixed-storms`, 60 | 1, **18** | 3, **11,717** | 24,730, 21,976 | x0.98 |
| `port-overloads`, 58 | 0, 0 | 0, 0 | 1,784, **26,783** | x0.90 |
| `uplink-overloads`, 21 | 18, 21 | 20,196, **49,304** | 12,046, 22,097 | x0.69 |
| `recovery`, 45 | 6, **16** | 880, **92,926** | 9,556, **83,096** | x0.93 |
| All 493 | 29, **67** | 21,121, **195,263** | 48,140, **155,024** | x0.96 |

In rare conditions fewer loads fail, 14 for 25, but more calls: 49,110 for 25,676. **The new lane should not become the default with these figures.**
