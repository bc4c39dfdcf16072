# With certificates, a restart under many callers fails calls for seconds

Found as: an independent review of 0e476101, core-3

Kind: Restarts, failover and the rest

Users see: With certificates, if a server restarts under thousands of callers for each of its cores, calls end *not executed* for several seconds after it is back. RSA keys make that worse.

## How it showed

A server on one core with an RSA-4096 certificate was killed and restarted under 2,400 callers, which each called once a second. In three runs, 1,400 to 3,200 calls that began over a second after its return failed, the last after 4 to 6.4 s.
With P-256, 2,400 callers lost none, and 6,000 lost 2,362. It did not collapse: at most 13 handshakes failed.

That breaks P28. [The guide](../../../docs/certificates.md) admits it. Its 1,000 callers a second for each core hold for P-256, and not for RSA-4096.

## Cause

Every pair key dies with its process, so each caller needs a full handshake with the successor.

## What was considered

Nothing was built. A cure needs a secret that outlives the process, from which pair keys or tickets follow. `crates/tls/src/exchange.rs` turns resumption off, so that every key has an exchange of its own and a fresh check of both chains.

## Test

A firewall lets the successor take one connection a second, in place of a processor that is full. 22 of 24 callers then fail. Cheaper handshakes would help real servers, and would not pass this test.

    cargo nextest run -p lanebreak --test certificates however_few_handshakes
