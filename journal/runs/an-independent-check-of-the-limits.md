# An independent check of the limits' proofs

Thirteen open bugs of bcfcbf23 were held to be limits: the bad case looks exactly like a good one. Three other such proofs had just fallen, each to an assumption that could be dropped.
So a reviewer who wrote none of the thirteen, a model, looked for the assumption in each.

**None has a small cure, and all stay.** But five hold only because of a choice, which the last column names. An attack was reasoned from the code unless it says *tried*.

| Limit | The proof assumes | Attack | Verdict |
|---|---|---|---|
| [One-way message](../bugs/open/bug-a-one-way-message-succeeds-while-its-thread-stands-still.md) | `send` succeeds while a blocking handler runs | Answer only when the handler returns or yields. That is exact, and deletes the 50 ms. But a blocking handler of over 1.9 s would fail every message. Answering at the handler's first read of its request fails too: Python's handlers get plain bytes, and the read has no effect that a crash would spare | Holds, by the choice that `send` does not wait. `call` is the other choice |
| [Removal of a draft](../bugs/open/bug-a-removal-of-a-draft-outlasts-its-commit.md) | A remover can open the draft | Give the draft mode 0300. *Tried:* its owner's `rm -rf` then fails and removes nothing, but root's empties it. The mode must also be restored, which either reopens the gap or lets a crash leave an unreadable folder | Holds |
| [Half-saved folder](../bugs/open/bug-a-folder-that-rests-half-saved-is-copied.md) | The writer says nothing | Ask whether the writer is still alive. A finished save's trainer is alive too. Formats show some short saves, and no mix of two | Holds. A version's hash from the writer drops the assumption |
| [Map on another host](../bugs/open/bug-a-map-on-another-host-can-make-a-mix.md) | The writer can keep step with the reads | Read again in a random order. That lowers the odds for a writer that cannot see the reads, and never to zero, at the cost of a further pass. A snapshot would be exact, but NFS 3 and 9P give a client none | Holds. So does the same remedy |
| [Another user's writer](../bugs/open/bug-another-users-idle-writer-goes-unnoticed.md) | Only a lease shows a writer | `execve` shows one too. *Tried* as another user: with mode 0755 it gives `ETXTBSY` while the file is open and `ENOEXEC` after. With 0644 it gives `EACCES` both times | The assumption is false for executable files only, and asking would run them. Holds for data |
| [Retry after a proxy's death](../bugs/open/bug-a-retry-policy-repeats-calls-when-proxy-in-dies.md) | A retry cannot be recognised | Refuse every call with `grpc-previous-rpc-attempts` at every proxy. That turns off the retries that users configured, and a program's own retry has no such header. Comparing bodies would refuse honest repeats | Holds |
| [Stale DNS record](../bugs/open/bug-a-stale-record-lets-a-stranger-be-called.md) | A server does not know its names, and services share a key | Send the name in the hello, and let the server look it up: it asks the same stale DNS. Take inherited watermarks as proof of a restart: a stranger on that host and port inherits them too, and a new container has none. Ask the zone's own server: that may be the stale one, and names also come from files | Holds, by the choice of one key and no configured names. A key for each service cures it today |
| [gRPC's C core](../bugs/open/bug-a-vouched-for-c-core-takes-cut-uploads-for-whole.md) | The proxy forwards an upload as it comes | Hold the whole upload first. That breaks every two-way stream, needs unbounded memory, and the proxy can still die while it forwards | Holds |
| [Cache clients with no common server](../bugs/open/bug-cache-clients-that-share-no-server-keep-old-values.md) | A key's value can change | Drop that for keys that name their contents. [Built](../decisions/immutable-cache-keys-need-no-owner.md) | Holds for ordinary keys |
| [Altered model](../bugs/open/bug-engines-share-kv-though-other-code-altered-a-model.md) | A write can be undone between two looks | Make the weights' pages read-only. That misses a GPU's memory and a replaced `forward`, and crashes trainers. Hashing again would catch a lasting write, but only after wrong KV had been shared | Holds |
| [Emptied key file](../bugs/open/bug-an-emptied-key-file-leaves-its-keys-working.md) | The server sees only the file's bytes, and must outlast a failed fetch | Believe an empty file that was renamed into place, or whose writer has closed it. A failed `fetch > new; mv new keys` does both | Holds, by the choice of P122 over P113 for this one file |
| [Outsider as a router](../bugs/open/bug-an-outsider-passes-for-a-router.md) | Callers behind a NAT work with no setting | Have the caller echo a challenge from the new address. This outsider sees that challenge and can pass it on, as a NAT does | Holds, by that choice |
| [Panic hook](../bugs/open/bug-a-panic-hook-hears-of-a-runtime-without-io.md) | Tokio has no query, and its I/O driver is needed | Tokio 1.55.1 was searched for uses of the driver's handle. Those that do not panic need `tokio_unstable`, or show the caller nothing. Timers panic likewise. A task that stays runnable instead would spin on an idle runtime. Counting the `write` by which a spawn wakes the driver depends on Tokio's insides, and on its worker being asleep | Holds, by the choice of punctual calls on busy runtimes, until Tokio has a query |

[Restored snapshots](../bugs/fixed/bug-two-restored-snapshots-repeat-nonces.md) were added to the list in this check, so their proof has had no second reader. It is only half a limit: another cipher would end the leak, though not the second run of a call.

## What other tools do

The entries mark a comparison as *tried* if it was run on loopback. The review that gave the thirteen verdicts ran those. This check repeated the ones with rsync, `mv`, grpcio and TCP, and not those with rclone and memcached.
The results were the same, except that grpcio took 18 of 200 cancelled uploads for complete, where it had taken 59.
What the entries say of sshd, nginx, TLS and vLLM's prefix cache was not run.
