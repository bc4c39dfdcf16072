# A revoked member's TCP connections stayed, and kept all other callers out

Found as: an independent review of 0e476101, lane-4 and design-9

## How it showed

A server with `ulimit -n 400` takes 200 connections. One member opened them all, and its key was removed. They were still there 65 s later, and a caller with a good key could not get in (P113, P115).

## Cause

A connection proved a key once, and then had no tie to it. The server had no limit on idleness, and no shares.

## Fix

`acceptor.rs` owns who has a server's connections.

- The keyring tells the carrier whenever keys have gone, shared or of a pair, and their connections end. A new connection is checked again once it is listed, since its key may have gone in the handshake.
- A connection by which the server has sent nothing for ten to twenty minutes ends.
- At a full server, a newcomer displaces a connection of a member that has over ten more than its own. Failing that, it displaces one of such a host among its own member's. A member is a shared key, or a certificate's names.

A fixed share for each address was rejected: behind a sidecar all callers have one, and would be refused at a server with room. With a smaller margin than a whole caller's ten connections, callers of a server that is simply too small would take each other's.

## Test

    cargo test -p lanebreak --test tcp holders::
    cargo test -p lanebreak-tcp acceptor

## Cost

A rotation [at first failed calls](bug-a-rotation-cut-the-connections-of-calls-by-tcp.md). At a full server each newcomer costs a walk of all connections.
Endpoints that share both a key and an IP address still count as one, so one of them can keep the others out until that key is removed.
