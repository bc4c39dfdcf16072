# When deadlines come before "shortest first"

## The problem

Shortest first starves a long message behind a stream of shorter ones. Earliest deadline first makes a 100 KB message wait for a whole wave of
shards. And under overload, both finish less than they could.

## The design

Every 10 ms the messages are laid end to end in order of deadline. One with under 40% of its time to spare is *pressed*, and one with under 10% is *critical*.
They move up, with all that are due before them. One that does not fit at the recent rate goes to the back, which is harmless if the rate was wrong.
One that does not fit at the best rate seen, for 100 ms of a full link, is refused. Nothing is refused on arrival: no link rate is
configured, so only trying tells what the link can do.

## Wrong guesses

**"Messages under 64 KB pass a pressed one, and that is enough."** On uneven traffic (a wave of shards beside 500 pulls a second of 10 KB to 1 MB), on
hosts slow enough that the wave became pressed, the P99 of the 10 to 100 KB pulls was 30 ms to 1.8 s in 18 runs of 33. In the others it was 2 to 6 ms.
Now a fifth of the link is set aside for short newcomers while others are pressed, and 3% while they are critical (`leeway.rs`). In the
test of it, a message of 300 KB takes under 2 ms in the middle of such a wave.

**"The second sender's quarter of the budget eats the spare time."** `mixed` at a twentieth of its rate failed 3 calls of 612, though first come, first served would have
finished each within 1.5 s. Giving a critical message the whole budget left one failure, and would have let a slow critical sender shut everyone else out. The
real cause was that the simulator runs two bulk threads, which divided the link by backlog, so that a short message on the quieter thread starved.
A thread now defers to a sibling whose deadlines are nearer.

**"Keep 1.5% of every call's time for its answer."** It refused a call in `mixed` that would have fitted. The margin now applies only while an overload lasts.

**"Refuse once, and then wait for new proof."** With `starve`'s traffic on a link of 5 Gbit/s, simulated, the slowest refusal took 581 ms and the slowest success 1,936 ms.
Refusing at every plan while the overload lasts gave 233 and 1,861 ms, with as many successes (21,533 against 21,496).
