# The third version on separate machines

## The questions

One machine cannot answer these. There a sender pays for its receiver's network stack, every host has the same clock and speed, and a round trip takes microseconds.
The first release did well on one machine, and carried half of TCP's rate on 200.

1. **The main job from 50 real senders** (52 VMs). The bulk controller is new, and grants in runs of up to 1 MB. Does a step still escape the flood where the bottleneck is a tunnel
   with no priorities and no known rate? The same small cluster tries the mesh and the faults among 51, so that the larger one is not spent on mistakes in the scripts.
2. **What rate does everyone-to-everyone carry among 200, and what do faults cost at 70% of it?**
3. **Does a checkpoint reach 256 hosts in 1.5 times one copy's time?**
