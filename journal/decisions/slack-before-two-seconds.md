# Slack before two seconds

A call must end within 2 s, and its timer fired at 1.95. Three records showed 50 ms to be too little on a crowded machine:

| | The latest call ended after |
|---|---|
| The fault run on separate VMs | 1.977 s |
| A step from Python in an audit, whose process waited 51 ms for a core | 2.027 s |
| The test that runs `crash`, with 320 hosts, on two cores that other work was using too. It failed | 2.004 s |

No slack is enough for a thread that is not run. But all three would have been in time with 100 ms, so the timer now fires at 1.9 s. The cost is 2.6% of what a link can carry
within a deadline. We did not try more: each further 55 ms is one 64 MB shard fewer in `overload`.
