# Overload at the release

Each target for an overloaded host, after [a pass was made to finish what it starts](../decisions/a-pass-finishes-what-it-starts.md).

## The final code

613d2d50 and f729741c, which lacks those rules, ran in turn three times on an idle VM of 32 cores. Up to eight loads ran side by side, on cores of their own. Every run is given.

| Load | Figure | f729741c | 613d2d50 |
|---|---|---|---|
| Mesh, 140,000 calls a second | Failed | 77,588; 0; 139,441 | 0; 0; 0 |
| Mesh, 280,000 | Thousands of good calls a second | 84; 62; 66 | 136; 122; 154 |
| | Unknown | 22,855; 74,667; 11,601 | 34; 335; 41 |
| | Late | 43,372; 96,300; 46,317 | 87; 1,457; 86 |
| Mesh, 560,000 | Thousands of good calls a second | 11; 37; 21 | 59; 53; 58 |
| | Unknown | 23,270; 13,856; 12,978 | 2,157; 1,893; 2,689 |
| | Late | 133,896; 65,522; 96,436 | 13,818; 18,093; 32,972 |
| Mesh, a burst of eight times | Seconds to normal, of the 5 measured | 5.0; 5.0; 5.0 | 4.2; 4.5; 3.3 |
| Blocking 200 us, 10,000 a second | Good calls a second | 4,090; 4,159; 4,030 | 4,156; 3,941; 4,089 |
| ...20,000 a second | The same | 4,152; 4,216; 4,041 | 4,062; 4,019; 4,126 |
| ...both | P99 in ms; unknown; light calls lost | 223 to 271; 0; 0 | 230 to 253; 0; 0 |
| Blocking 20 ms, two and four times | Good calls a second | 48 to 49 | 49 |
| 64 callers, blocking | Calls a second in whole steps | 429; 441; 411 | 420; 426; 411 |
| ...async | The same | 408; 363; 408 | 411; 414; 444 |
| ...async | Unknown | 2,794; 3,019; 3,041 | 3,187; 3,312; 3,429 |
| A server after a burst | Seconds to normal | 0.18; 0.19; 0.22 | 0.22; 0.16; 0.19 |
| A burst of eight times for 0.4 s | Failed | 0; 0; 190 | 0; 0; 0 |
| 19,200 callers, paused | Back in, ms | 1,713; 1,582; 826 | 757; 1,507; 1,305 |
| | Failed | 31; 13; 0 | 0; 3; 2 |

Against the mesh's best rate here, 154,000, it keeps 79 to 100% at 280,000 and 35 to 39% at 560,000. **Calls end late on those starved cores**, against promise 2. The pause's ranges overlap, so `SortedQueue` has not shown a gain at full size.

    lanebreak mesh crowded --hosts 48 --cores 3 --rate 280000 --times 1                                   # under taskset, three cores
    lanebreak mesh crowded --hosts 48 --cores 3 --rate 70000 --burst 8 --warm-up-milliseconds 3000 --milliseconds 5000
    lanebreak mesh overload --blocking --light 20 --times 2                                               # four cores
    lanebreak mesh overload --blocking --burn-microseconds 20000 --times 2                                # two cores
    lanebreak mesh overload --hosts 65 --step-calls 12 --burn-microseconds 2000 --times 4 --blocking      # three cores
    lanebreak mesh overload --rate 2300 --burst 8 --warm-up-milliseconds 3000                             # four cores
    lanebreak mesh overload --rate 2000 --burst 8 --warm-up-milliseconds 400                              # four cores
    lanebreak bench --only fleet --fleet-rate 56250

## Earlier runs

The mesh's figures are single runs of 7ff5531f, with the chosen rules switched off and on, ten meshes side by side on an idle VM. Its capacity was not measured there, so shares are of its best rate, 131,000 calls a second.
The other figures are [of 70e12a4d](overload-on-the-new-lane.md), which has the commands.

| | Measured | Target | |
|---|---|---|---|
| Mesh of 48 at 1.2 times that rate | 100%, 44 unknown. Without the rules 66%, 15,549 | | |
| ...at 1.5 times | 75%, 37 unknown. Without them 24%, 36,489 | | |
| ...at 2.4 times | 4% and 40%, with 10,940 and 1,126 unknown. Without them 1% and 29% | 85% at twice | **Missed** |
| ...at 4.9 times | Under 1%, with 15,180 and 16,753 unknown | 55% at four times | **Missed** |
| ...back to normal | Over 5.9 s, at 70e12a4d | 3.3 s | **Missed** |
| Blocking handlers of 200 us | 91% or more, none unknown, P99 203 to 253 ms, no light call lost | 90%; none; 300 ms; none | Met |
| Of 20 ms, calls a second | 48 | 45 | Met |
| 64 callers, calls in whole steps: blocking; async | 438 to 468; 384 to 432 | 425 | Met; **at times missed** |
| A server is back to normal in | 0.18, 0.22 and 0.49 s | 0.3 s | **At times missed** |
| A burst of eight times for 0.4 s: failed | 0, 0 and 173 | 0 | **At times missed** |
| A quota of 12% of a core: failed, in the simulator | About 41,000 of 144,000 | 0 | **Missed** |
| 19,200 callers: back from a pause in | 1,015 to 3,988 ms before `SortedQueue`, and not measured since | TCP's 293 ms | **Missed** |

On a busy machine, with the new rules, blocking handlers of 200 us and the 64 callers met their targets in one run each.

## Why they are missed

- **The mesh.** The load shares its three cores. Each step costs a thread's waking, a task and its twelve requests before it can be refused, and that work comes ahead of the calls that could succeed. At 640,000 calls a second over 140,000 calls ended late.
  What the load alone takes was not measured again. At 280,000 a second an earlier trial found 1.06 cores, which would leave nothing at 790,000. The measured seconds also begin only two after the backlog of 1.3 s is shed, which a load that fits must be allowed.
- **The burst** is at the edge of what fits: its P99 is 1.1 to 1.4 s, and a step is shed after 1.33. On a busy machine 150 to 224 calls failed in 4 runs of 23 with the new rules, and in 1 of 22 without. That is too few to show a difference.
- **The quota.** The simulated host carries [a third of its share](../bugs/open/bug-a-step-can-be-shed-in-part.md), so it needs cheaper calls.
- **The pause.** TCP's kernel takes a stopped process's requests, and nobody retries. Ours are dropped once the socket is full, and each caller sends about ten more packets.
- The async callers and the server's return were not traced.
