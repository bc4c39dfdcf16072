# The baseline

**The baseline is commit 748e6fc.** Later versions are measured against it.

It is the first version that did the main job from start to finish on real processes. It already has keys and admission by deadline, because both shape
the wire format. An earlier candidate, fec1641, did not stand: see [waiting messages](../decisions/waiting-messages-must-be-cheap.md).

    git checkout 748e6fc && cargo run --release -- lab SCENARIO --seed N

On 32 cores of an Intel Xeon VM, seeds 1, 2 and 3. No run of the first three had an error or a drop.

| | Flood P99, us | over the lone median | Flood P99.9, us | Gbit/s |
|---|---|---|---|---|
| `incast`, worst size and rack | 83, 85, 69 | 3.0, 3.4, 2.8 | 6995, 14258, 455 | 9.03, 9.05, 9.02 |
| `incast-pull` | 82, 61, 83 | 3.3, 3.0, 3.3 | 2838, 10587, 20566 | 8.96, 8.95, 9.00 |
| `steps` | 889, 575, 828 | 3.5, 2.7, 3.6 | 1945, 1295, 1260 | 9.16, 9.09, 8.99 |

| Steps, us | P50 | P99 | P99.9 |
|---|---|---|---|
| lone | 257, 213, 231 | 392, 331, 346 | 592, 479, 515 |
| quiet | 256, 222, 271 | 761, 523, 881 | 1046, 777, 1430 |
| flood | 255, 232, 283 | 889, 575, 828 | 1945, 1295, 1260 |

`crash`, one run: 219 calls were cut off and ended unknown, and the other 381 succeeded.

`starve` was less solid than it seemed when this commit was chosen. It had passed its one run, at 8e2d291. Run again later at this commit, it fell behind and 7,351 of its
27,265 calls failed. The final code passed three runs of three.

The controls (`--no-priorities`, `--transport classic`) were run on the final code, and are in [its figures](the-first-versions-figures.md).
