# A slow method does not hold up a quick one

**The problem.** A peer has one [gate](gates.md). An independent review offered a server more blocking calls than its pool could run, and saw thousands of calls to a quick method of the same server refused.
The old lane had no gate for handlers, and so refused none.

**Chosen.** A caller lists the methods of a peer that have waited over 50 ms for their handlers. The gate then holds only those, and hears only their answers. The code is `crates/proto/src/express/caller/slow_methods.rs`.
A warm call pays for one comparison. The list is made at the first long wait.

| Rejected | Why |
|---|---|
| A gate for each method | Fifty methods that share one overloaded pool would each seem a light caller, with the higher target of one. Each bundle would also have to be split by method |
| A list of quick methods | A pool serves its callers in turn, so a slow method's first call often starts at once. One such answer would let its whole backlog go |
| A mask of the methods' hashes | One user in twenty would have a quick method that always collides with a slow one |

**A wrong guess.** At first any stated wait marked a method, also one in the server's socket. A pause then marked whichever methods happened to be open, and spared the rest.
That failed `no_hosts_trouble_costs_a_call_between_two_others`, and took one simulated load from 135 failed calls to 469. With only the handlers' wait, those loads end exactly as they did before.

**What it gives,** on virtual hosts that are offered three times their slow handlers' capacity (`cargo test -p lanebreak-proto --lib slow_methods`). No quick call fails, and each takes under 10 ms. The slow methods keep over 95% of their capacity.

**What is left.**

- With twelve overloaded servers the shared gate shuts before each has named its slow method. So 47 quick calls of 7,200 took up to 64 ms, all in the first 0.2 s.
- With sixteen slow methods or more, the gate holds every method of that peer.
- A step with both kinds of call waits whole.
