# Checking the checks

A check that cannot fail proves nothing, so each of these was made to fail. [Testing](../../docs/testing.md) has the commands, and [the long checks](the-first-versions-long-checks.md) the figures.

**The model** keeps every packet ever sent in a set, from which any may be delivered at any time. That is loss,
duplication, delay and replay in one, and needs no bound on the network. Probes and timers are left out: a server
says at each change what a probe would be told. Packets that the caller can never heed again are dropped from the
set. Two calls and one disaster then take 280 thousand states, and two disasters with a third session 8.9 million,
which is why that one is not run by default. Twelve ways to leave out a rule each give a counterexample.

**The fuzzer with a key** is a peer written by hand that seals whatever it is told to. The other way, to switch
authentication off under `cfg(fuzzing)`, would put a door in the product code and test code that nobody runs. Its
choices lean towards small numbers and real grants, since random bytes would almost never name a live message.

**Planted bugs** are patches, applied to a scratch copy, so the product has no switches for them. None of the first
twenty survived, but they showed three weak spots:

- *A cancellation that leaves no mark* passed the very test written for it. The caller follows the verdict with an
  ack, which marks the number too. Only the swarm caught it, in 5 seeds of 1,000.
- *An ack that covers an open call* was caught only by the swarm, in 7 seeds.
- *No budget* was not caught by the swarm, and among the protocol's tests only by one about something else.

Each now has a test of its own. The swarm also misses a grant served twice, a request run late and a lack of nudges.
The first two break none of the five promises, and presumably its messages, of at most 1 MB, seldom wait long
enough for the third.
