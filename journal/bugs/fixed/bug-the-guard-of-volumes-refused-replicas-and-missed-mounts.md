# The guard of volumes refused replicas, and missed some mounts

Found as: an independent review of [its fix](bug-a-transfer-went-on-without-its-volume-in-a-container.md), volumes-1 to volumes-8 and volumes-12 to volumes-14

## How it showed, the causes and the fixes

| Find | Fault | Cause | Fix |
|---|---|---|---|
| volumes-1, volumes-3 | A file's pull refused an exact replica | It compared what had come so far, only once, and across holes | An offer has a sample of its file: its length, start, middle and end |
| volumes-2 | A folder's pull refused one, if its first server died while hashing | A glimpse's volume bound every address | A folder of the same size at another address will do |
| volumes-4, volumes-12 | A server without its volume passed at another address | Any other address was excused | Not with fewer mounts |
| volumes-5 | The stub under a mounted file was pulled | Only folders' mounts were counted | Files' are too |
| volumes-6 | A push moved to a clone of its server's disk | A clone has the same inodes and UUID | The other server must also have a draft of that name |
| volumes-7 | A volume that lay on another mount was not missed | Volumes were compared only after a restart | They always are, unless a link has been switched |
| volumes-8 | The puller's volume went during the survey | | [Mended meanwhile](bug-a-pull-went-on-without-the-pullers-volume.md) |
| volumes-13 | A pull of a replaced file gave up amid outages | It had to beat the old file's progress | It need only beat the last outage's |
| volumes-14 | A late overlay was not missed | Overlays were excused | Only another overlay may take an overlay's place |

[A file with the same sample still passed for a replica](bug-a-similar-file-passes-for-a-replica.md), so the first two rows were later undone.

## Test

`crates/transfer/tests/transfers/replicas.rs`, the last three tests of `crates/transfer/tests/folders/volumes.rs`, and `crates/transfer/src/client/outage_tests.rs`.
Those of volumes-1, 5, 6, 7 and 14 were seen to fail without the fix.
The test of volumes-2 is `a_folders_pull_goes_on_from_a_replica_though_it_had_no_manifest_yet`. Those of volumes-12 end in `takes_no_bare_mount_point_at_another_address`, and failed when any other address was excused.

## Cost

Each pull from a folder reads 12 KiB more. A push whose draft has just been committed no longer moves to another server of the same folder.
