# Rate-limited peers fill a server's sockets, and hold up its other peers

Found as: an independent review of 0e476101, core-1 and core-2

Kind: Calls that fail though their load fits

Users see: If the server's own host limits the rate to some peers, as htb classes or a pod's bandwidth plugin can, their traffic holds up responses to peers with no limit. Long responses can fail, and short ones take up to 170 ms. Serve the limited peers from another endpoint.

## How it showed

Eight peers were each limited to 100 Mbit/s, and a ninth was not. Rules R6 and R7 say that one congested peer holds up no call to another.

| The eight | The ninth | Runs |
|---|---|---|
| Pulled 8 MB at a time | Its pulls of 32 MB, which usually take 30 ms, ended `ResponseRefused` after 1.86 s. TCP's took 69 ms at worst | Five of five |
| Fetched steps of 8 KB values | Its calls of 100 bytes took up to 70 to 170 ms, for 11, with ten times the retries. None failed | Three of three |

Nothing showed when the eight called a second process on the same host. One slow peer was enough for waits of 0.3 to 1.6 s, if TCP filled its queue or the class was the server's own.

It needs a queue that stays charged to the sender's socket. Two were shown: htb classes on the server's interface, and a tbf on the peers' ports of a Linux bridge, with `bridge-nf-call-iptables=0`.
With that setting at 1, four slow peers did no harm. A real switch's queue would do none either.

## Cause

Both lanes take a full socket for a full link. This was read in the code, and the tests' sockets are full when their calls fail.

- A bulk thread has one limit of 16 to 786 KB for a whole interface (rule G8). Once that is reached, it sends nothing to anybody until half has left. Each slow receiver may be granted 64 KB or more, so a few fill it.
- All of a partition's short answers share one send buffer, and what does not fit is dropped (`lanes/express/sender.rs`). The reserve socket is used only while a neighbour is unresolved.
  The review's host allowed buffers of 4 MB. The usual 212 KB should need far less load.

## What was considered

Bound what one peer may have in a socket, by that peer's own rate. Or move a peer whose bytes leave slowly to another socket, as outlets do for interfaces. Nothing was built.

## Test

There is one for each lane. The limit is so low that the socket stays full, and the ninth peer's call succeeds once the limit is lifted.

    cargo nextest run -p lanebreak --test links limited_peers
