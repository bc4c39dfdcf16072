# The contradictions of version 0.2

[An independent review](the-promises-of-version-0.2.md#4-contradictions) of 0e476101 listed 38 places where the documents disagreed with the code or with each other.
These verdicts come from reading today's guides, the journal's entries and, for the texts that were corrected, the code. No fault was played again for them.

- **Mended:** the code has changed.
- **Text:** the text left out what a caller opts into, or misdescribed harmless behaviour, and is corrected.
- **Open:** the code breaks the promise. The promise stands, and an open bug lists the breach.
- **Not settled:** some part is none of these.

| | Subject | Verdict | Why |
|---|---|---|---|
| D1 | `lbgrpc` with a certificate | Open | [The bug](../bugs/open/bug-an-lbgrpc-server-cannot-start-with-a-certificate.md). The guide to Go now says so |
| D2 | The manifest's wildcard | Mended | [The bug](../bugs/fixed/bug-the-manifests-certificate-lacked-the-pods-names.md) |
| D3 | The cache's check of a name | Mended | [The bug](../bugs/fixed/bug-a-caches-batch-took-values-from-a-server-with-another-name.md) |
| D4 | Pullers and the source's policy | Mended | [The bug](../bugs/fixed/bug-a-puller-served-members-that-its-source-refused.md). Q100 is stronger |
| D5 | A second handler | Text | [The changelog](../bugs/fixed/bug-the-changelog-called-a-replaced-handler-an-error.md) |
| D6 | The end of `drain` | Text | Its comment now says that it waits for acknowledgements |
| D7 | `time_left` | Open | [The bug](../bugs/open/bug-a-handler-was-told-of-more-time-than-it-had.md). The header and the stub keep their promise |
| D8 | Sockets and peers | **Not settled** | Descriptors grow only for peers on TCP, which a server takes with `tcp` or a certificate. The guides say so. P116 is unchanged, since a certificate turns TCP on unasked |
| D9 | "No line may be weakened" | **Not settled** | P202, P221 and Q96 keep the narrower words of 0.2.0, as the changelog says. No open bug stands for what they lost |
| D10 | Limits apart from bugs | **Not settled** | Each limit has an open entry and an expected failure, and a serious bug can now be listed as a bug. But the known issues still call some breaches limits |
| D11 | "Each known case has a test" | **Not settled** | Seven of the 14 [faults that have no test](faults-that-have-no-test.md) are left. The guide now names that list |
| D12 | Once, in `lbgrpc` | Mended | [`IDEMPOTENT` gets no backup unasked](../bugs/fixed/bug-an-idempotent-write-ran-twice-and-undid-a-later-one.md). `NO_SIDE_EFFECTS` still does through a service, as the guide to failover and Q158 now say |
| D13 | Once, without its exception | Text | The crate, the Go package, the glossary and the README name it |
| D14 | Whole and Once need "nothing" | Open | Among others, [a response that is unlocked](../bugs/open/bug-a-response-that-is-unlocked-before-its-return-can-change.md), and [copies of a snapshot](../bugs/open/bug-each-copy-of-a-snapshot-can-run-a-call.md) |
| D15 | Immutable keys and `clear` | Open | [The bug](../bugs/open/bug-an-immutable-value-outlives-a-clear-that-no-server-recalls.md) |
| D16 | P69 | Open | The loss in a restart beside a silent server is [mended](../bugs/fixed/bug-a-cache-server-was-emptied-when-a-silent-one-returned.md). That after [a second with no client](../bugs/open/bug-a-services-cache-misses-after-a-second-with-no-client.md) is not |
| D17 | "Every known way to lose data" | Open | [One cache that empties another](../bugs/open/bug-a-cache-of-one-server-can-empty-another.md), and [values beside a silent server](../bugs/open/bug-a-silent-server-hides-the-values-of-a-cache-that-had-no-client.md), now count as lost data, and the README names both |
| D18 | Late ends | Open | [After a pause](../bugs/open/bug-overdue-calls-end-slowly-after-a-pause.md), and [in an overloaded mesh](../bugs/open/bug-an-overloaded-mesh-never-shuts-its-door.md) |
| D19 | Moves over TCP | **Not settled** | Silent breaks are [mended](../bugs/fixed/bug-a-connection-that-broke-beyond-a-proxy-was-kept.md). A hop that drops large segments still stalls a connection, and a change of carrier can stop a message for a second. The guide says both, and no open bug lists either |
| D20 | P28 | **Not settled** | The case with certificates is [an open bug](../bugs/open/bug-a-restart-under-many-certified-callers-fails-calls-for-seconds.md). The 1,989 ms after a kill among 19,200 callers has none: [the nearest](../bugs/open/bug-a-server-with-many-callers-returns-slowly-from-a-pause.md) is of a pause |
| D21 | P35 and P163 | Open | A call into a buffer is [mended](../bugs/fixed/bug-a-call-into-a-buffer-stayed-with-a-dead-member.md). [A backup that may be new](../bugs/open/bug-a-servers-other-address-does-not-save-a-hedged-call.md) is not |
| D22 | P82 and P86 | Open | [The bug](../bugs/open/bug-a-frozen-worker-among-busy-ones-is-found-late.md) |
| D23 | P25 | Open | [The bug](../bugs/open/bug-a-step-can-be-shed-in-part.md), which also records the steps with no stopped peer, and [hedged calls](../bugs/open/bug-a-shed-step-runs-its-hedged-calls.md) |
| D24 | P147 | Open | [The bug](../bugs/open/bug-another-users-idle-writer-goes-unnoticed.md) |
| D25 | Q58 | Open | [The bug](../bugs/open/bug-a-decorated-generator-takes-both-kinds-of-request.md) |
| D26 | Q82 | **Not settled** | A name that stays missing after a host's death is [an open bug](../bugs/open/bug-pulls-fail-after-a-host-dies-within-a-rename.md). One that is briefly missing is only in the guide |
| D27 | P113 and P182 | Open | [The bug](../bugs/open/bug-an-emptied-key-file-leaves-its-keys-working.md) |
| D28 | P104 and P108 | **Not settled** | P108 holds only by UDP. The README and the first guide say "every message". P104 still says "every packet", though the handshake and the echo, which carry no message, are not encrypted |
| D29 | Bounds on memory | **Not settled** | `serve --help` is corrected. P114 still lacks the 1 MiB for each partition and thread and TCP's 128 MiB, and P118 the manifests. No open bug lists them |
| D30 | P124 and P137 | **Not settled** | They hold only by UDP, and a certificate turns TCP on unasked. The Dockerfile names the TCP port in a comment, and does not expose it |
| D31 | Bytes without a grant | Text | The guide to scale names the lease |
| D32 | Which messages are copied | Text | The table alone says it now. The case of a shared buffer is [an open bug](../bugs/open/bug-a-response-that-is-unlocked-before-its-return-can-change.md) |
| D33 | The changelog's summaries | Text | They have their conditions now |
| D34 | `lanebreak clean` | Mended | [The bug](../bugs/fixed/bug-clean-removed-the-draft-of-a-pull-on-another-host.md). A copy that is frozen for a minute still counts as ended, as the guide says |
| D35 | Q96 and `NotFound` | Mended | Such a pull fails as `Changed` ([the decision](../decisions/one-whole-version.md)) |
| D36 | A hedged call's error | Text | [Its entry](../bugs/open/bug-a-handlers-error-waits-for-a-dead-backup.md) no longer asks for `fail_fast`, since failing fast at a suspect is the default |
| D37 | The command's help | Text | It no longer says that an incast goes unnoticed, and `--no-key` warns of forgery |
| D38 | Small differences | Text | `Service::file` and `AsyncEndpoint` agree with their guides |

The list of promises gained two notes, for D8, D12, D28 and D30. Both name something that a program opts into, but a server with a certificate takes TCP without asking for it by name.

## What the guides had lost after failing runs

| | Now |
|---|---|
| C22 | The first wait for TCP is again under a second at any round trip that TCP reaches, with [an open bug](../bugs/open/bug-the-fallback-to-tcp-is-slow-at-long-round-trips.md) |
| C23 | [Mended](../bugs/fixed/bug-a-connection-that-broke-beyond-a-proxy-was-kept.md), and the warning has gone |
| C26 | [Mended](../bugs/fixed/bug-a-call-into-a-buffer-stayed-with-a-dead-member.md), with [a new open bug](../bugs/open/bug-a-short-pause-costs-a-slow-call-into-a-buffer.md) as its price |
| C30 | The allowance for each 64 calls has given way to [an open bug](../bugs/open/bug-a-frozen-worker-among-busy-ones-is-found-late.md) |

## The guides, followed to the letter

The review also followed the guides as a newcomer would. The server of the first guide now drains on SIGTERM. With a handler of 0.6 s and the signal amid it, three calls of three succeeded, and without the signal's handler all three timed out.
The guide to streams tells routers to use asyncio.

These need code or manifests. They are **not done**, and have no entry or test:

- `deploy/` has no client, no PodDisruptionBudget, no image with the Python package, and no operator's key in `cache.yaml`. It listens on IPv4 alone.
- With certificates, a refusal by the policy speaks of "the role of our key", and names no identity.
- `cp` takes a folder with a colon in its name for a host, and its error does not suggest `./`.
- `address_for` raises a bare `OSError` for an IPv6 peer on a default endpoint.
