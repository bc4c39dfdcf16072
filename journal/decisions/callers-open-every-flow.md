# Callers open every flow, and a session finds its own terms

The rules are V and T of [the protocol](../../docs/protocol.md).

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

The shrunk `relapse` then still failed 4,844 calls on its twenty seeds, for 861 in version 2. Its switches are limited in packets, and it is chaotic, so small differences below are noise.

| Change | Failed calls | Kept? |
|---|---|---|
| No tests and no unmarked hellos, with a challenge asked for after 1, 3 or 6 unanswered packets | 5,040, 2,166, 1,547 | Only to find the cause |
| No test or unmarked hello for a silent peer in the first 0.8 s | 2,065 | No: 13 of 1,000 seeds that drop marks then stall or fail a call |
| The unmarked hello follows a marked one, so an outage leaves few sessions unmarked (333 for 4,752); a challenge after 5 | 2,678 | The twin |
| The same, with no probes after a challenge | 3,226 | No |
| The twin, and a challenge after 6 | 2,189 | No: answers stay on a dead path for too long |
| The twin, and a challenge after 6 only under congestion and without a NAT | 2,311 | No: twins cost one call of 4,000 behind a slow link, after a pause |
| The same, with no twin for a peer that has a session | 2,848 | Yes. That is near the limit of 3,000, and within the noise of it |
