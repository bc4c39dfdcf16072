# An endpoint took the netlink port that its program wanted

Found as: an independent review, tally-1. [The fix for floating addresses](bug-a-floating-address-led-to-a-stranger.md) had made it

## How it showed

Once a program had opened an endpoint, binding a `NETLINK_ROUTE` socket to the port `getpid()` failed with `EADDRINUSE`. With 44806875 it succeeded.

## Cause

The kernel gives that port to a process's first socket that asks for any. The socket that follows the host's addresses lasts as long as the endpoint.

## Fix

A socket that gets that port is held while a second is bound, and then closed. The review proposed always binding a spare one first. But then one thread could get the port just as another's spare gave it up.

A socket that asks one question still has the port for that moment, as the C library's does in `getaddrinfo`.

## Test

    cargo test -p lanebreak-udp --test netlink
