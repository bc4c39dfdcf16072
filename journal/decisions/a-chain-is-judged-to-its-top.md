# A chain is judged up to the highest listed CA, and OpenSSL checks the verdicts

**The problem.** An independent review of 0e476101 found six ways in which a chain was judged wrongly. webpki stops at the first listed CA and reads only its name and key. Beside it we had a second, partial account of who had issued whom, by names.

## Who judges what

| Option | Verdict |
|---|---|
| Only the file's top CAs are anchors, and webpki gets the rest as intermediates | Not built. It has the library judge the most. But webpki refuses an intermediate with SHA-1, a long PSS salt or a critical policy, and listing such a CA is how those hierarchies work today. The top would still need our checks |
| Another library. AWS-LC has an X.509 verifier | Not built. It has no safe binding, and we recall that it lacks separate CRL signers |
| A path builder of our own, with webpki only for signatures | Not built. Strangers' input would meet our code first |
| **webpki builds the path to the first listed CA, and we carry it on upward** | Chosen. What we add can only refuse what webpki has accepted, with the one exception below. One function judges every CA on the path, so the code that pruned the CA file is gone |

Signatures above webpki's path and those of CRLs go to webpki too, by `RawPublicKeyEntity`.

**The exception is a CA with name constraints**, of which webpki fails several kinds. At first we hid only URIs and directory names from it, which took more code and [was not enough](../bugs/fixed/bug-names-within-a-roots-constraints-were-refused.md). Such a CA becomes an anchor without them, even if only the peer shows it, and the way up must then reach a listed CA by signatures that are certain.
The other way was to give webpki an altered copy of the certificate, and an algorithm that checks the original. That is shorter, and much harder to believe.

webpki's own check of CRLs is still of no use, for [the same reasons as before](certificates.md#crls), and since it knows no separate signer.

**The crate grew**, from 1,961 lines without tests to about 2,800, with the fixes of revocation. The first guess was that the library could take over most checks. It can take the signatures, but has none of: an anchor's limits, `keyCertSign`, URI constraints, version 1 CRLs, or signers.

## Whose CRL counts

| Signer | Counts |
|---|---|
| The certificate's issuer | Always, even without `cRLSign`, so that no revocation is lost |
| One of the issuer's name with `cRLSign`, which is no CA | If a CA on the path has certified it, and has not revoked it. Its expiry does not matter, as `nextUpdate` does not |
| A CA of the issuer's name | Only if the issuer itself has certified it. A sibling is what rerunning the same steps gives, and has its own serial numbers |
| One that the certificate names as its `cRLIssuer` | If it is on the path, or certified by a CA there |

## The comparison

`each_verdict_is_that_of_openssl` makes up to three hierarchies of up to four levels, mostly with the same names and serial numbers, and with five kinds of key. It adds flaws, a CA file, a CRL for each CA and three peers' chains.
It asks `openssl verify -crl_check_all -extended_crl -purpose`. Where OpenSSL finds no issuer for a listed intermediate, it asks again with the highest reachable listed CA as a root.

| Code | Seeds | Chains | Differences |
|---|---|---|---|
| 0e476101 | 0..150, as in CI | 450 | 65 |
| This, with the first generator | 10000..20000 | 30,000 | 5 |
| This | 20000..40000 | 60,000, of which OpenSSL accepts 26,854 and finds 6,933 revoked | 0 |

On 0e476101, seeds 29 and 64 are tools-2, 55 and 65 are tools-4, 1, 9 and 102 are tools-5, and 6 is tools-10. To repeat that, copy the test there, and have it call `Files::open` and `verify` as that commit does.

The five were all one case. The generator had made a would-be CA that could not issue, with `cRLSign` and a sibling's name, which is a certified signer. We count its CRL beside the sibling's own, and OpenSSL reads only one. The generator no longer does that by accident.
Before that, OpenSSL 3.0 refused five good chains in 450, since it took another certificate of the signer's name for the signer. The signer now comes first in its list.

## Differences that stay, and that the generator does not make

Files that worked with 0e476101 must go on working, unless they let in somebody whom the guide shuts out. That rule demands most of these.

| We | OpenSSL | Why |
|---|---|---|
| Accept a CA with no CRL, a CRL past its `nextUpdate`, an intermediate or an endpoint's own certificate as the anchor, and five minutes of skew | Refuses | The guide promises each |
| Accept if any path is good, as when a CA was revoked and then certified again, or two have certified each other | Tries one | Those files worked |
| Accept `anyExtendedKeyUsage` on a listed CA, any key usage on a peer's certificate, and a listed CA's unknown critical extensions | Refuses | Those files worked |
| Count every CRL of a CA and of its certified signers, whatever its date or scope | Reads the best one | By the guide, a certificate that the CRL file lists is shut out |
| Refuse a certificate with no name | Accepts | By the guide, a peer has an identity |
| Refuse a wildcard that covers a name which a CA has excluded | Accepts | By the guide, a CA issues only within its constraints |

The other differences are open bugs: [a CA that the file skips](../bugs/open/bug-a-peer-can-hide-a-ca-that-the-ca-file-skips.md), [rare algorithms](../bugs/open/bug-a-crl-with-a-rare-algorithm-counts-by-its-name.md), and [chains that webpki refuses](../bugs/open/bug-some-chains-that-openssl-accepts-are-refused.md).
The second question to OpenSSL hides the first of those from the comparison. The generator makes no cross-certificates, rare keys, wildcards, or IP and e-mail constraints, which have tests of their own.
