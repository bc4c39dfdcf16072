# A simulator that can carry 2,400 hosts

`fleet` is 2.2 million calls and about 34 GB, so over 20 million packets, each crossing four ports. It has to run
in 10 minutes and 20 GB, on the real protocol and the real port model.

- **One event for a hop.** A port's event is the arrival of its next packet at the far end of the cable, not a
  departure and then an arrival. The port keeps its own timeline, so being asked late changes nothing.
- **A batch's packets share one copy of its bytes**, and ports queue them one by one all the same.
- **A lane stops after each cost**, instead of running a whole turn ahead of the clock. That needs no events for
  packets sent in the future, and lets a kill or a pause land between any two packets.
- **Stand-ins only where memory demands them.** Above 512 hosts long messages are received into one packet's worth
  of scratch, and checksums replace keys. A test shows that they change no timing.

The first version kept near and far events in two binary heaps. It ran `fleet --warm` in 291 s and 4.9 GB, on a
busy machine with assertions on. A profile of `fleet-600` put 24% of the time in the heaps, more than
anything else, so near events moved to a wheel with a slot for each nanosecond, which keeps the same order.
The agenda then took 17% of the profile, which is less of a gain than I had hoped; `fleet-600 --warm` took 46 s.

## Ten thousand hosts

`fleet-10k` has a billion events, and on one core it was given up after 13 minutes. Huge pages for the heap took a fifth off
`fleet-600` (40 s of CPU to 32), which was not enough. So above 512 hosts each rack now has an agenda of its own, and the racks
run side by side for one cable's delay at a time. Smaller worlds are as they were, so every seed of the swarm still means the same.

It adds an event for each packet that changes racks, and `fleet --warm` took 308 s of CPU where it had taken 281. But it ended
in 96 s, on twelve busy cores. Its step P99s moved by under 0.3%, from ties that fall the other way. Waking the other cores for every
microsecond made the tests eight times slower, so a stretch with few events runs on one.
