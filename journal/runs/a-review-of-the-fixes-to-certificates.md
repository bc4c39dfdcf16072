# A review of the fixes to certificates

Somebody who had not written the fixes read them, and put odd files to `lanebreak serve` and `lanebreak ping`, to the same commands of 0e476101, and to OpenSSL 3.0.19.

## What it found

Each showed in three runs of three, and not with its trigger left out. 0e476101 got the main case of each right.

| Bug | Now |
|---|---|
| [A loop in a peer's chain hid a revoked CA](../bugs/fixed/bug-a-loop-in-a-peers-chain-hid-a-revoked-ca.md) | Fixed. Of 800 chains with random cross-certificates below a revoked or expired CA, 283 were served before and none after. With no CA revoked or expired, 689 are |
| [A root with a rare key or digest revoked nobody](../bugs/fixed/bug-a-root-with-a-rare-key-revoked-nobody.md) | Fixed, but for [two CAs with one name](../bugs/open/bug-a-crl-with-a-rare-algorithm-counts-by-its-name.md) |
| [Names within a root's constraints were refused](../bugs/fixed/bug-names-within-a-roots-constraints-were-refused.md) | Fixed |

## The comparison with OpenSSL

**The change to its generator was sound.** It removed a certified CRL signer beside a CA of the same name. The guide has that signer's CRL count, and OpenSSL reads only one CRL. The generator still makes issuers that lack `keyCertSign` or `CA:TRUE`, and separate signers.

It sees less than its figures suggest. It makes no cross-certificates, no rare keys, no wildcards and no e-mail addresses, which is where all the bugs above lay.
With the fixes, seeds 50000..62000 gave 36,000 chains and no difference. The first 10,000 ran before a last change to the order of the checks of CRLs.

    HIERARCHIES=50000..62000 cargo test -p lanebreak-tls each_verdict

Each [listed difference](../decisions/a-chain-is-judged-to-its-top.md#differences-that-stay-and-that-the-generator-does-not-make) now has a reason, a fix or [an open entry](../bugs/open/bug-some-chains-that-openssl-accepts-are-refused.md).

## The two open bugs

[A skipped CA](../bugs/open/bug-a-peer-can-hide-a-ca-that-the-ca-file-skips.md) cannot be told from the files, so no cure was seen that keeps working files working.
[Rare algorithms](../bugs/open/bug-a-crl-with-a-rare-algorithm-counts-by-its-name.md) have a likely cure in AWS-LC's C interface. That bug can let a peer in, so it is now filed under security.

Nothing was found that webpki could take over safely. The crate has 2,789 lines without tests, and had 2,776 before this review.

## What held

- All 600 calls were answered, the slowest in 4.3 ms, while a CRL of a million entries was replaced three times.
- All 400 were answered while a root expired that was listed before its renewal.
- The scripts of the earlier review held, for chains, CRLs, slow handshakes, pauses, renewals and the manifests' names.

## The tests that the fixes changed

None is looser. The manifests' test has its old assertions and more, the guide's test no longer adds an import, and the rest follow new signatures.

## Not tried

The eviction of pair keys was only read. Nobody ran the manifests on Kubernetes. A file system whose every read takes just under 400 ms should, by the code, hold all calls for over a second at each renewal.
