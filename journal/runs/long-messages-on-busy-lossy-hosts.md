# Long messages on busy hosts that lose packets

The guides once said that on busy cores with loss, a long message that fits is now and then refused at its deadline. That could not be shown again.

- **Simulated:** 600 random loads of 32 to 48 MB over 1 Gbit/s, pushed and pulled, with two cores that other threads want all of, 1 or 2% of loss, up to 2.5 ms of jitter, and small or large sockets. No call failed.
- **Real processes** in the lab, with busy cores, small sockets, 1% of loss and 1.5 ms of jitter at every port: messages of 2 to 32 MB failed no call in three runs, and took up to 1.2 s. TCP failed 14 or 15 calls in each.

Its likely cause was [mended](../bugs/fixed/bug-loss-amid-jitter-refuses-pulls-that-fit.md). 24 such loads are a test:

    cargo test -p lanebreak-sim --test sim busy_hosts_amid_loss
