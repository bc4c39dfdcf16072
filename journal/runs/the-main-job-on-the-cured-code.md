# The main job and the meshes on the cured code

Against bcfcbf23, in turn, on a virtual machine with 32 idle cores.

## The main job, at 9e9649e5

    unshare -Ur lanebreak figures default --quick --transports lanebreak,tcp-careful

| | bcfcbf23 | Now |
|---|---|---|
| Flood P99, us | 1,477; 1,374; 1,361; 1,314 | 1,408; 1,434; 1,662; 1,577 |
| `tcp-careful`'s, us | 3,548; 3,067; 3,137; 2,745 | 2,426; 2,648; 2,263; 2,278 |
| The ratio | 0.42; 0.45; 0.43; 0.48 | 0.58; 0.54; 0.73; 0.69 |
| Goodput, Gbit/s | 9.05 to 9.15 | 9.03 to 9.09 |

No call failed. **Lanebreak's median is 10% higher, and the ranges overlap.** Most of the change in the ratio is TCP's, whose P99 was lower in every run of the new build. Neither has been traced.
An earlier set, at bc273735 on a noisier host, leans the same way: 2,193, 1,634 and 1,649 us before, and 2,325 and 1,924 now. In its third run the host starved the VM, and the figure was 29,877.

## The meshes, at bc273735

    unshare -Ur lanebreak mesh busy hot --milliseconds 2000

These are from that noisier set.

| | bcfcbf23 | Now |
|---|---|---|
| `busy`: CPU a call, over TCP's | 1.23; 1.25; 1.26 | 1.20; 1.22; 1.23 |
| `hot`: failed calls | 1,287,879; 645,207; 705,837 | 0; 0; 2,103,347 |
| TCP's, in those runs | 856,572; 0; 650,859 | 566,119; 0; 2,467,174 |

The last run is the one that was starved. [Quieter runs](../decisions/a-hot-server-shares-no-file.md) have each change alone.
