# A scoreboard in place of one test at a time

## The problem

The first release had about 35 open bugs in its two controllers. Each had been mended against the test that showed it, and most mendings harmed a load that no test had.
Two earlier prototypes each wrote a bench of their own to see that. Neither bench could judge the other lane, and neither ran on real processes, where one prototype then lost.

## What was chosen

Two commands, which [the guide](../../docs/testing.md#judging-congestion-control) describes. `scoreboard` simulates 1,183 loads. `figures control` runs 21 rows on real processes beside kernel TCP.
[The first release's results](../runs/the-first-releases-scoreboard.md) are the baseline.

| Question | Choice | Why, and what else was considered |
|---|---|---|
| How to compare builds | A load is a name, and a result is a file of cards by name | Both controllers cannot be linked into one program. A saved file halves the time of every comparison. A quick run's loads are a subset of a full run's, so one file serves both |
| Extend `survey`? | No, but its loads are two families | `survey` runs each seed twice, and its loads are drawn to fit with room to spare. The first release fails no call in 120 of them, so alone they cannot tell a better controller from it |
| What to count | Loads that fail, beside calls | One load can fail 18,000 calls, and drown a hundred others |
| Failures in an overload | *Shed* and *bystanders* apart | An overload must fail calls. What matters is which, and whether their outcome is known. A call that shares a step with an overloaded one is no bystander, since steps are shed whole |
| A failed step's time | 2 s | Leaving it out rewards shedding. Infinity makes every mean infinite |
| Ordinary or rare | Worked out from the load | A label for each family would have missed the named cases, and would drift when a family's ranges change |
| Seeds for deciding | The range that `generate` already reserves; never named | A seed that can be replayed gets tuned to |
| Eight endpoints on one port | `endpoints_per_machine`, a list | One number for all machines would have put the twelve servers behind two links, and made the incast 2 to 1. The scenario `neighbours` uses a rack's uplink as the port, but its endpoints have no link in common to discover |
| A CPU quota | SIGSTOP by processor time, with the simulator's arithmetic | A cgroup needs root, differs between its two versions, and is left behind if the lab is killed. The result is like an earlier trial's under a real cgroup, where 23 to 43% of calls failed and none of TCP's: here 32 to 45%, and none. That trial had 9% of a core and leaner hosts; this has 12% |
| *Dropped* | Over the full packets that the messages fill | A share of all packets sent would count TCP's acknowledgements in its favour |

## Wrong guesses

- **The first rare loads were all too hard.** A quarter of the `fitting` family drew distance, jitter and loss from their rare ranges together, and ten of thirteen failed. Now one of the three is rare.
- **The first loads of long messages were all too easy.** None of 160 failed. Longer waves, and jitter, loss and late threads in more of them, left seven of 570 failing.
  Real processes fail far more readily than that. [The simulator was flattering](why-the-simulator-flattered-a-controller.md), and the rows of the real table lie nearer the edge than most drawn loads.
  So `figures --simulated` plays those rows too.
- **"Drawn to fit" is not "fits".** TCP ran the 14 drawn ordinary loads for tuning in which the first release has errors, on a machine that was busy. It carried three in time. The other eleven prove nothing there.
  Read *errors* as a comparison between builds, and ask `fits` before calling one a bug.

## Limits

- Only the rows of the real table have TCP beside them. The simulator has no TCP that makes calls.
- Loads of short calls run on links of 10 to 200 Mbit/s, or on hosts that are made slow, so that few calls fill them. A bug that needs a million calls a second will not show.
- A change to the simulator or to a family outdates saved results, and nothing detects that.
