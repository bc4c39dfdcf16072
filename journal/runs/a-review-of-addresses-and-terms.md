# A review of address validation and terms in wire version 3

An independent review read rules V and T and their code, and tested them on the in-memory network. It used no real sockets.
Its tests are `copies.rs` and `false_alarms.rs`:

    cargo test -p lanebreak-proto --lib -- copies:: false_alarms::

## Mended

Each has a test that fails without its mend.

| What happened | Mend |
|---|---|
| A session with only short calls never grew again. A moment of a full port left it at 528 bytes for good | Any call of a session that has fallen back tries for better terms |
| Calls with short timeouts ended before they counted as stuck, so all failed on a narrow path: at 5 ms, or at 100 ms while another peer was congested | Later calls inherit the age of one that ran out of time |
| An outsider's copy to another IP address of a wildcard server made the server answer from that one, which a stateful firewall drops | A server answers from the address that the hello came to, as in 694d3396 |
| A parked call seemed to have waited between two polls. So an outsider that dropped nothing was believed, and its address remembered | Its poll must have timed out |
| An outsider that outran one hello chose `Request::peer` | The name comes from the later packets |

## Open

- [An outsider that outruns every packet still names a new session](../bugs/fixed/bug-an-outsider-names-a-new-session.md).
- [A path that narrows and lengthens at once sheds calls](../bugs/fixed/bug-a-path-that-narrows-and-lengthens-sheds-calls.md).
- [Very short timeouts miss two kinds of fault](../bugs/fixed/bug-very-short-timeouts-miss-a-fault-in-the-path.md).

## What held

- 300 seeds of random copies, old and new, in both lanes and across sessions, ended no call, ran none twice, reused no nonce, and drew fewer bytes than they cost.
- Copies from the address that a caller had left did not keep grants going there. A pause after a handshake made no caller believe a forged address.
- Challenges and echoes of up to 65,000 bytes were only dropped. Heads of 40,000 bytes fit a send in packets of 528.
- Ten seconds after 30% random loss, all of 80 sessions were marked, and within 12 bytes of their full size.

These were only read, and no fault was found: the nonces of parts, a grant that is both relayed and sent direct, malformed terms, parts, runs and unknown frames, and the outcomes after a moved backend or a fresh source port.
Aliases and restarts got no new test.

## The tests that had changed

These are [the tests that changed with version 3](tests-changed-networks.md).

| Test | Verdict |
|---|---|
| Pestering, which no longer counted TESTs | Weaker. The caller is mended, and the old assertion is back |
| The control of `..._whose_queue_grows`, which could fail on 3 seeds of 8 | Weaker. It has its limit again, as an expected failure. Of 240 seeds, 62 fail at 694d3396 and 54 now |
| The fourth case of `a_scout_does_not_cost_...` | Its limit and seed are kept, as an expected failure. Of 32 seeds, 10 fail at 694d3396 and 10 now. One ordinary case is lost |
| `both_lanes_find_the_one_path_...` | Weaker than it need be. It checks every packet again, but for a request's chunks and their challenges when only the server's side is cut |
| `a_dead_host_draws_no_more_packets_...`, which now knows its link | Justified. Without that, its two runs differ before the host dies (5,962 packets for 5,953). It still demands equal counts |
| The shrunk `relapse`, whose limit was doubled | Not justified. The limit is back, but the stricter test is now an expected failure. [Its bug](../bugs/open/bug-a-shrunk-relapse-sheds-steps.md) has the figures |
| Expected failures that got more seeds | They keep their old seeds and limits. But they cannot show that a bug has got worse |
| Those of borrowed ports, tied welcomes, replayed hellos, `restarts.rs`, `patience.rs` and the doctor | Justified: the mechanism is gone, or the old fault now succeeds |
