# A CA that was limited to its trust domain made every certificate unusable

Found as: an independent review of 0e476101, tools-10 and design-7

## How it showed

The intermediate had `permitted;URI:example.org`. Every call failed with `NameConstraintViolation`, though OpenSSL accepted the chain.

## Cause

webpki refuses every URI and directory name that lies under a constraint of its kind.

## Fix

webpki gets such a CA as an anchor without its constraints, which `constraints.rs` checks. The path must still lead on to a listed CA. [The decision](../../decisions/a-chain-is-judged-to-its-top.md) has the other ways.

## Test

By `cargo test -p lanebreak-tls`:

- `a_ca_that_is_limited_to_a_trust_domain_issues_within_it_and_nowhere_else`
- `each_verdict_is_that_of_openssl`

## Cost

About 90 lines of checks that are ours and not the library's.
