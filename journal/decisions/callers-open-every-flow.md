# Callers open every flow, and a session finds its own terms

Issue 47. The rules are V and T of [the protocol](../../docs/protocol.md).

## Addresses

A server sends only to an address that a caller's packet came from, and more than a small allowance only once a token has come back from there.
The token rides in the header, and the welcome carries the first, so a short call takes no further round trip.

| Considered | Why not |
|---|---|
| One port for both lanes | Short calls would queue behind chunks in one socket |
| Grants held until the caller opens a bulk flow | A round trip more for a first long call. Instead they ride the express lane (RELAY) until a flow is open |
| Validating the IP address alone | An outsider could aim answers at another port |
| QUIC's rule alone | An outsider that sees packets and is merely faster would be believed. So a caller waits 100 ms, once, before it believes an address that is not its own |
| A challenge for every new path | Timeouts under congestion change paths, and each drew a challenge. Now the caller asks for one |

## Terms

The caller decides the packet size and the marks, and states them in each packet. A chunk keeps its size and its number when packets shrink, and goes in parts, each under a nonce of its own.
The swarm asserts that no key and nonce seal two packets. EMSGSIZE has no path of its own: the kernel has by then changed the route, which a stuck call consults.

## Congestion looks like a broken path

A full port drops large packets and passes small ones, and an overloaded priority starves those below. The first prober took both for faults. In the simulator:

| Version | Shrunk `relapse`, failed calls of 26,508, mean of 20 seeds | `latecomers`, calls unknown |
|---|---|---|
| No tests, and no unmarked hellos | 108 | under 5,000 |
| Tests for every session that is stuck | about 1,100 | |
| One limit for the whole caller | about 375 | 30,000 |
| As shipped | see [the open bug](../bugs/open/bug-a-shrunk-relapse-sheds-steps.md) | under 5,100 |

In `latecomers`, a few hundred small tests below the top priority lay in the switch for good and filled its buffer of 25 KB, which hid the overload from every caller.
So nothing that has just got through is doubted, a control is unmarked only if marks are in doubt, congestion explains a wait of under 0.8 s, and falling back takes eight rounds.
