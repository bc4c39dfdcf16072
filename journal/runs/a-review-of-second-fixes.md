# A review of the second fixes to followed files, certificates and TCP

Somebody who had written none of these fixes read them, and ran the commands and Python endpoints as separate processes.

## What it found

| Bug | Showed | Without its trigger | 0e476101 | Now |
|---|---|---|---|---|
| [A copy of a key file in UTF-16 was served](../bugs/fixed/bug-a-copy-of-a-key-file-in-utf-16-was-served.md) | 2 runs of 2 | 0 of 1 | Guards no copy | Fixed |
| [A rotation cut an idle caller's connections](../bugs/fixed/bug-a-rotation-cut-an-idle-callers-connections.md) | 4 calls of 4, in one run | 0 of 1 run | Held | Fixed |
| [A renewal by TCP that failed was not repeated](../bugs/fixed/bug-a-renewal-by-tcp-that-failed-was-not-repeated.md) | 2 runs of 2 | 0 of 1 | Held | Fixed |

## What held

| Tried | Result |
|---|---|
| Key files on NFS 3, on NFS 3 with `nocto`, `actimeo=600` and `nordirplus`, on NFS 4.2, and on that mounted twice: a swapped link, a replaced folder, `revoke` by a relative path, and a file that is bound alone. Also a rename among 3,000 names | The key was shut out after two seconds in 18 scenes of 18 |
| Four encodings of a key file on a disk: 18 `revoke`s at once, a rename while one waits for the lock, and a swapped link | Each key was shut out, and no other |
| Drafts and dead turns in an overlay's lower layer, for pushes and pulls of files and folders: alone, as triplets, after `clean`, and under another umask | 26 scenes ended with a copy and no draft. Only rival pushes of one file failed, as `Superseded` |
| 76 chains under name constraints, and 26 with odd keys and digests, beside OpenSSL 3.0 | Nobody outside a constraint or on a CRL was served |
| Rotations and renewals by TCP under load: by name, by a demanded identity, with six callers, and at one call a second | None of 12,377 calls failed |

Under any DNS constraint, a name or a constraint that ends in a dot fails the chain, though OpenSSL accepts it. RFC 5280 allows neither. 0e476101 refused those too, unless it ignored that CA.

## The tests that were changed

| Test | Verdict |
|---|---|
| `a_connection_for_pages_that_is_dropped_in_silence_is_replaced` | Stricter. The server must give the connection up, and a new one must carry pages |
| `a_good_name_does_not_wait_while_every_lookup_hangs` | The call must always end not executed. Only the error's words are excused, after a measured stall of 10 ms |

## Only read

The fixes to `srv:`, to receipts of one-way messages, to the vLLM connector's media, to pins, to notes of failed pushes, and to listings on FUSE. Hung mounts and followed members files were not run.

## Leads

- `fuse-overlayfs` should refuse a lower folder's rename as the kernel's overlay does, and the fix asks for the kernel's.
- If a caller holds several keys of one server, revoking the one that it has proved should cut its calls by TCP under the others.
- A key that changes while the first connection is being made is taken for proved.
