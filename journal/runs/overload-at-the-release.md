# Overload at the release

Each target for an overloaded host, after [a pass was made to finish what it starts](../decisions/a-pass-finishes-what-it-starts.md). **No row has been measured on the final code on an idle machine.**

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
