# TUN ports

## The problem

Kernel TCP, gRPC and QUIC must cross the same queues as Lanebreak, unmodified, and the switch must not slow
them more than it slows Lanebreak.

## What was built

Each host has a network namespace with two multi-queue TUN devices. A routing rule sends whatever has the bulk port
at either end through one, and all else through the other, and each device is read by its lane's threads. A TSO or USO
batch stays whole in memory while its segments cross the model one by one. A part of it is sent by writing that
part's headers just before its payload.

Steering by length was ruled out because it reorders a TCP connection, and steering by DSCP because it gives nothing to a
peer that sets none. A port number treats TCP and UDP alike, and needs no eBPF, so a user namespace is enough.

## What it costs

    cargo run --release -p lanebreak-switch --example relay_bench -- --tun [--tcp --senders 25 --bulk 4]

With UDP it is as fast as loopback. In two runs, a 100 B round trip in a rack took 12 and 13 us at the median, and its P99
went from 35 us to 33 and 39 under a flood of 9.2 and 9.3 Gbit/s.

TCP costs more, since writing to a TUN device runs the receiver's TCP, and whatever an ack releases, on the switch's
thread. With 50 BBR senders into one 10 Gbit/s port, each run listed:

| Bulk threads in a switch | goodput, Gbit/s | drops at the receiver's switch | P99 of the bulk threads' lateness, worst kind |
|---|---|---|---|
| 1 | 7.4, 6.9 | 2,518; 0 | 3 ms, 10 ms |
| 2 | 8.7, 9.0 | 20,254; 23,687 | 4 ms, 4 ms |
| 3 | 9.2 | 46,692 | 4 ms |
| 4 | 8.6, 9.3 | 9,684; 125,425 | 8 ms, 4 ms |

With one thread the switch is the bottleneck, and hides the port's overflow. A comparison needs three or four. Even
then the bulk threads run milliseconds late at times, which lengthens the round trip that TCP's bulk connections see. The express
threads stayed within about 0.1 ms.

Moving the hosts' receive work to four spare cores with RPS was tried. It cured the lateness of the senders' switch (0.1 ms), but
not of the receiver's: 7.5 Gbit/s with one thread, 9.3 with two. Short calls across racks got twice as slow in those
runs, for a reason that was not found. It was left out.

## What failed

Setting up 80 hosts first took 8 s. A multi-queue device gets a default queueing discipline sized for 256 queues,
whether or not they are used. With `noqueue` it takes about 0.3 s.

Once set-up was quick, switches began to fail with "address in use". A child process holds its parent's sockets until it
has started, so running `ip` kept ports that another thread had just closed. The commands now start from a thread with no
descriptors, and a switch waits up to half a second for its port.

## Where it is unlike a NIC

- A TUN device gives TCP no back-pressure. A sender can fill its host's FIFO, where a real driver would hold it to less.
- Checksums are offloaded and so never checked. The switch drops a corrupted packet, as the receiver would have.
- There are no receive timestamps, so a packet enters the model when it is read.
