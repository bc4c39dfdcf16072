# Certificates: TLS agrees a key for a pair, and a reject asks for one

**The problem.** With shared keys, any server can pose as any role that it accepts, and a leaked key opens all recorded traffic. A trial by a would-be user found that this alone fails a security review.
The cure had to cost a warm call nothing, work on both express lanes, and invent no cryptography.

**The design.** Mutual TLS 1.3 by rustls, on TCP at the endpoint's port, exports a key for one caller and one server. The usual hello goes on under that key (rule K9). s2n-quic-dc exports its keys from TLS too.
[The guide](../../docs/certificates.md) has the behaviour. This entry has the choices. [A later one](a-chain-is-judged-to-its-top.md) has how a chain and a CRL are judged now.

## Where a call waits

| Option | Verdict |
|---|---|
| In the router, as for a name's lookup, and then into the core with its key | The first plan, and not built. A restart is found *inside* the core, by a REJECT, with calls already waiting there. So the core must take a new key between two hellos anyway, and the router's queue would be a second way to wait, with its own deadlines, cancellations and hedges |
| **In the core's queue for a handshake** | With no pair key, the hello goes under a key that nobody holds. The REJECT starts TLS, as it does after a restart. Deadlines, cancellation, hedges, failing fast and watermarks needed no change |

The cores know four methods of `Keys`: `to_call`, `is_current`, `is_held` and `on_reject`. Pair keys are in a table that all copies of `Keys` share, so a new one copies nothing.
The price is one more round trip on a first call. In return a dead host draws no TCP connection, and its errors are those of a shared key. Calls over TCP can keep this, by sending the hello over their carrier.

**A wrong guess: that hellos could simply go on while TLS ran.** A test counted 81 in one caller's two seconds on the new lane, and 24 on the old, since a peer that rejects is not silent. From 19,200 callers that is 780,000 a second.
A rejected hello now waits for the end of TLS or for 500 ms, and the test allows 8.

## One key for an address, and a check for each call

A handshake verifies only the chain. What a call demands, a SPIFFE ID or a DNS name, is checked against the kept certificate when a hello needs the key. So calls by address, by name and by identity share one handshake.
The demand travels as a role, which names, services, streams and transfers already carry. Three places needed more:

- A service's key role came before an endpoint's kept role. A demand now comes before both, or a shared key would have passed for an identity.
- A transfer asks for its role by name and then by address, which lost the name.
- A folder's pullers kept their source's role among themselves, and would have demanded its identity of each other.

The name is not sent by SNI, and the caller shows its certificate before the name is checked. Only a member can learn it so.

## Ids

The server draws each `key_id` at random. Counted ids would make every caller of a restarted server name another's new key. Even so, some caller does after 8% of restarts under 19,200 callers, and a hello that fails its MAC used to get no answer.
Such a hello now gets a REJECT. Inside a process an id also has a serial number, so a shared key that is added later cannot give its role to a pair's session.

## One rule for forward secrecy, expiry and renewal

A key ends after an hour, or with the first certificate on either path. One that calls have used is renewed after half to three quarters of its life. If the certificates are the same by then, the new key has the same end and a shorter life, so a caller finds its server's renewal with no message about it.
The server keeps a key 3 s longer, for the last calls. A caller whose own certificate changes renews at once, since the old one may be about to be revoked.

An hour costs a server with 19,200 busy callers nine handshakes a second. No setting changes it: shorter certificates do.

A warm call reads two flags of its key, and takes no lock. A call by name also looks up its demand's number under a lock for reading, and keeps a copy of itself. That has not been measured.

## Files

The key file's rules for damaged text did not carry over, since PEM shows where it is cut. What remained was the file that is valid and wrong: another CA's bundle, a chain without its intermediate, a certificate that has expired or not begun.
One rule covers those: **a new version waits while it would make our own certificate less acceptable to us.** Its price is that a host goes on trusting a CA that is removed while its own certificate is from that CA. It says so in the log and in a gauge.

An endpoint starts with a certificate that has expired or is foreign, since its CA file may be for its peers alone. It warns.

## CRLs

| Option | Verdict |
|---|---|
| webpki's own check | It reads only version 2, and `openssl ca` writes version 1 unless it has a `crlnumber`. It finds a CRL by its issuer's name and fails the certificate if the signature is another's, so a CA that is renewed under the same name would expel the fleet |
| Serial and issuer's name, with no signature | A CRL is often fetched over plain HTTP, so anyone on that path could revoke |
| **The serial, and then the signature of the path's issuer, by x509-parser** | A change of the file checks no signature but on a hit |

A CRL past its `nextUpdate` still counts, and a missing one revokes nothing. Failing closed would let one stuck job stop the fleet.

## Roles beside identities

A role may have dots, so `trainer.example` could be either. A prefix such as `dns:` would make a rule differ from `request.identity`. Instead, all names are identities where no key is accepted, and while both are, the dot decides.

## Strangers

Nothing tells a member from a stranger before the server has signed. So each address pays for its failures in processor time, from the thread's own clock, since a count would miss a chain that is slow to refuse.
The first version forgave the debt of all addresses after half a second, and a hundred of them then got 32% of a core for the intended 25%.

A member that shares a flooder's IP address shares its limit. Nothing before the handshake can tell them apart.

## TCP's own timers

A lost SYN costs a second, and a connection that was cut backs off for longer than the cut. So a second connection begins after 200 ms, and one that has gone unacknowledged for 900 ms is given up. Both were reasoned from Linux's timers, and neither was measured alone.

## What it costs

All figures are from `lab/bench/examples/certificates.rs`, on loopback, on an otherwise idle machine of 32 AMD EPYC cores. A shared key and certificates ran in turn, three times each. Chains are P-256, with one intermediate.
The 19,200 callers are 64 endpoints that each call the server at 300 addresses, so they have that many keys and sessions but only 64 retry budgets. Each calls once a second.

The first version gave handshakes half of the cores, on the old lane:

| | Shared key | Certificates |
|---|---|---|
| A warm call alone, median | 66 to 76 us | 71 to 91 us |
| CPU for a warm call in a step of 32, at both ends | 7.2 to 8.7 us | 7.2 to 8.3 us |
| A first call, median | 0.16 to 0.22 ms | 1.8 to 2.1 ms |
| The server's CPU for it | 0.09 to 0.11 ms | 0.79 to 0.92 ms |
| The server's memory for 19,200 callers, on 8 cores | 48 MB | 110 to 123 MB |
| A restart on 8 cores: all are served again after | 1.0 s | 3.8 to 4.7 s |
| Failed calls that began a second after it | 0 | 4,824 to 14,329 |
| The same on 2 cores | 0 | 96,169 to 107,621, and not all were served in 10 s |

A profile of the server's first calls is flat: P-256 29%, the express lane 14%, the kernel 12%, SHA-384 8%, X25519 6% and ML-KEM 5%. So ML-KEM stays, and only more threads could double the rate.
An early run took 3 ms for a handshake, which was rcgen's default of P-384.

Then handshakes got a thread for each core and the suite with SHA-256, and waiting callers stopped repeating their hellos. The three were measured together, and with other work on the lanes. The server has 8 cores:

| | Shared key | Certificates |
|---|---|---|
| Old lane: all are served again after | 1.0 s | 2.0 to 2.8 s |
| Failed calls that began after the restart | 0 | 0, 163 and 372 |
| Those that began a second after it | 0 | **0, 7 and 14** |
| New lane: all are served again after | 1.1 to 1.4 s | 2.1 to 2.7 s |
| Failed calls that began after the restart | 0 | 22, 99 and 2,245 |
| Those that began a second after it | 0 | 0 |
| New lane: a warm call alone, median | 57 to 80 us | 40 to 104 us |
| CPU for a warm call in a step of 32, at both ends | 5.2 to 5.6 us | 5.1 to 6.8 us |

So P28 just holds for 19,200 callers on eight cores with the new lane, and just fails with the old. Two cores were not measured again, and cannot do it. The warm calls' ranges overlap, but are too wide to rule out a cost of a fifth.
A successor that inherited its predecessor's pair keys, as it does watermarks, would need no handshake. That puts secrets in a file, and was not tried.

## What an independent review found

It attacked real processes, and all twelve finds are mended, each with a test.

| Find | Cause | Cure |
|---|---|---|
| A server moved, and another service took its old address. Transfers failed for good, and so did each name's first call. With a shared key all followed the name | A wrong name gives no welcome, and the new lookup of rule S10 hangs on the welcome | A call by name keeps a copy of itself for one more try, which costs it an allocation. A transfer follows its name, or counts the refusal as an outage |
| A CRL that OpenSSL 3.0 signed with RSA-PSS revoked nobody | x509-parser knows one length of salt, and we took its failure for another CA's signature | For PSS, as for an unknown algorithm, the issuer's name decides |
| A revoked intermediate's own intermediate stayed trusted, if the CA file listed it | Only the revoked one left the list | All below it leave |
| `/readyz` and the gauges ignored an expired intermediate | They read the leaf's dates | They read the path's |
| A stream that outlasts 30 s of silence noticed a revocation after 34 s | It took the refusal for an outage | The refusal ends it |
| A server's renewal without `clientAuth` was never taken up, even once the old certificate was revoked | The rule for files counted every usage, and no CRL | It counts CRLs, and only a usage that the endpoint has needed |
| **A push succeeded at another service.** Its member had left the list and died, and the stale name led to the new owner of the address | The name to check was found among the members, and no name meant any certificate | It comes from the transfer's own choice of a member |
| A server that was paused over a revocation ran 12,000 of that caller's calls on waking | Only key files held calls back until they had been read | The same wait, for the CA file and the CRL file |
| Behind a hop that drops large packets, TLS never finished | The lanes probe their MTU, and TCP does not | Segments of 512 bytes |
| `call_as` for an address was ignored by calls that reached it by name | The name's demand came first | The demand is the last resort before the first key |
| Calls to a restarted server ended with "does not listen for TLS" | A renewal had met the closed port while the server was down | A renewal's failure is no news, and a closed port counts only the second time |
| A hedged call whose backup was down did not follow its name | It kept no copy of itself | It does |

## What checked it

- The audit's scenes `tls_calls`, `tls_heirs` and `tls_streams`, with certificates of 12 s that are renewed every 2 s: 122,824 calls, 899 streams and 919 gRPC calls through 21 kills, 8 drains, 25 cuts and 11 pauses. That was one seed, on the old lane and three shared cores, so the loads were scaled down and Fast was not judged.
  47 promises held, with P28 and P220. P221 broke, at 8.55 packets for a quiet call, since there a pair's key ends while it is quiet. That count is now left out of these scenes, and a test of endpoints counts a quiet pair's packets with certificates and with a key instead. The scene `heirs` with shared keys broke it too in that setting, at 4.00.
- The same scenes on the new lane, with another seed: 124,429 calls, and all 46 promises that were judged held.
- The fuzz target `certificates` ran 4.2 million inputs in 15 minutes, and found nothing. It does not reach rustls's records, which have their own fuzzers.
- `openssl s_client` gets a grant only with TLS 1.3, our ALPN name and a certificate.
