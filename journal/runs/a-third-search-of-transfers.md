# A third search of transfers

An independent review read all of `crates/transfer`, `crates/cache` and the commands `serve`, `cp` and `cache`, after some fifty fixes to them. It looked for lost data and wrong answers, and then for hangs.
Everything that it found came from reading, and was then shown by a test. The stress found nothing.

## Found

| | |
|---|---|
| Lost data | [A host's own write during a wrapped draft's commit](../bugs/fixed/bug-a-push-replaced-what-its-servers-host-had-just-written.md); [a failed push that was dropped](../bugs/fixed/bug-a-dropped-push-that-had-failed-still-committed.md); [a pull to `out/`](../bugs/fixed/bug-a-pull-to-a-folders-path-replaced-a-file.md) |
| Hangs and crawls | [A lock that a child of `fork` kept](../bugs/fixed/bug-a-forked-child-kept-a-draft-locked.md); [pulls to relative paths](../bugs/fixed/bug-pulls-to-relative-paths-used-up-the-descriptors.md); [a pace that never came back](../bugs/fixed/bug-a-transfer-crawled-after-failures.md); [a crowd on a slow link](../bugs/open/bug-a-crowd-of-transfers-wastes-a-slow-link.md), which is still open |
| Needless errors | [A name's dead address](../bugs/fixed/bug-a-transfer-never-moved-on-from-a-dead-address.md); [a folder that went as a push began](../bugs/fixed/bug-a-push-failed-as-not-found.md); [the cache's client](../bugs/fixed/bug-a-cache-client-kept-descriptors-and-overflowed-its-timeout.md) |

## Found sound

The stress programs were not kept. These runs had all of the fixes above. With the fence's comparison taken out, the same check found 44 stale pushes.

- **Transfers**, for 90 s on ext4 with slow and failing syncs, and 90 s on a tmpfs that was filled 20 times. Two servers shared the folder, and were killed, drained or stopped 179 times. Twelve pushers and three pullers used five names, by the library
  and by `cp`, with cancels, resumes and signals. One name's folder was moved away all the while. There were 1,360 confirmed pushes and 74,941 reads, with every byte checked. None was torn, and none showed a push after a later one had been seen.
  No push that had not asked to commit appeared, nor one that was cancelled at a healthy server. No failed `pull_to_file` changed its file, and nothing hung.
- **The cache**, for 90 s: three servers that evict, 70 such faults on two of them, and batches that were dropped part of the way. Of 49,982 hits none was torn, another key's, or older than a confirmed store or delete. The third server's keys had no error.
- By reading: the fence across restarts and two servers, late and repeated requests, the stand-in's races with `resume`, windows into a pull's buffer, and the cache's tickets and leases.

## Failures by chance

The two tests in `patience.rs` ran on three cores beside busy loops. With two copies at once, all 12 runs passed. With up to six copies and a load average of 150, these came:

- A push to a slow store [took its own piece for a crowd](../bugs/fixed/bug-a-push-took-its-own-pieces-for-a-crowd.md#again-by-chance), and ended late. That is mended.
- A case ended as `Silent`, in 1 run of 15. In the two such endings that were traced, under still more load, the express lane's threads had waited for a core for about 20 s of the 22, and had run for under 70 ms.
  So the peer really was silent, or its answers went unread. Nothing was changed.

## Seen and left

- If the served folder itself was renamed, pushes followed it. That has [since been mended](../bugs/fixed/bug-a-server-followed-its-renamed-folder.md).
- `cp` took only the first address of a name. That has [been mended too](../bugs/fixed/bug-a-transfer-never-moved-on-from-a-dead-address.md#review).
- If one batch stores a key twice, either value could stay. Now [the last does](../bugs/fixed/bug-a-late-value-undid-a-later-store.md).

Not covered: loss of power, NFS, file systems that ignore case, and packet loss.
