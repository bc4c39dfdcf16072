# Quick handlers of long requests, and two changes to chunks

**The problem.** A request over 8 KB sent its inline handler to a worker, which costs more than a quick handler does. A prototype also suggested that chunks of 1,408 bytes,
and opening a batch of chunks in one loop, each save 3 to 10% of a receiver's processor time.

**Chosen.** An inline handler runs on the reading thread if the request has at most 256 KB, and its last 16 requests of about that length each took under 50 us. The chunks stay as they were.

## Each change alone

On an idle 32-core VM, three runs each, in turn. Commit 4651dc86 has the switches, `TRY_QUICK`, `TRY_ALIGN` and `TRY_RUNS`. Cells are Gbit/s, with every byte checked.

    TRY_QUICK=1 scripts/bench-bulk 4 4 1500 300

| | None | Quick handlers | Aligned chunks | One loop |
|---|---|---|---|---|
| Pull, 64 MB alone | 38.6; 36.5; 41.7 | 34.3; 39.9; 44.2 | 37.2; 40.9; 43.4 | 36.8; 53.7; 44.3 |
| Pulls of 16 MB | 43.6; 44.2; 38.9 | 31.1; 37.5; 37.5 | 38.9; 54.9; 51.0 | 31.4; 43.7; 52.9 |
| The receiver's CPU-s/GB for those | 0.55; 0.52; 0.60 | 0.72; 0.66; 0.59 | 0.65; 0.50; 0.48 | 0.73; 0.51; 0.44 |
| Pulls of 256 KB | 33.0; 29.3; 33.2 | 27.3; 32.1; 33.4 | 25.5; 31.4; 34.0 | 26.8; 35.3; 37.4 |
| Pushes of 256 KB | 19.9; 20.9; 26.8 | 16.8; 28.5; 26.3 | 17.9; 25.0; 32.1 | 21.7; 26.4; 25.3 |
| Pushes of 64 KB | 12.2; 13.1; 14.7 | 11.5; 16.9; 14.6 | 10.6; 14.7; 18.3 | 10.9; 15.1; 13.8 |
| Pushes of 16 KB | 5.2; 5.6; 7.4 | 5.5; 8.1; 7.3 | 4.9; 7.7; 8.3 | 5.7; 6.6; 7.3 |
| Push, 64 KB alone | 0.9; 1.3; 1.4 | **1.4; 1.6; 1.6** | 0.8; 1.4; 1.4 | 1.2; 1.5; 1.3 |
| The server's CPU-s/GB for that | 6.5; 4.8; 4.4 | **4.3; 3.6; 3.7** | 6.7; 4.5; 4.5 | 5.4; 4.5; 4.6 |

The runs vary by more than most of the effects. Quick handlers touch no pull, yet their pulls of 16 MB are 14% lower, which shows the noise.
The one clear gain is the lone push: about a fifth more rate, and a quarter less of the server's time. **The prototype's 1.53 for floods of 16 KB was not confirmed.**

Both changes to chunks may gain something for long pulls, but three runs do not show it, so they were taken out. Whoever tries again needs more runs, and must mend two things:
the loop skips the check of a packet's source and the time of last progress, and a shortened chunk still counts as proof that full packets pass.

## Options for handlers

| Option | Verdict |
|---|---|
| A fixed length, as in the prototype (4 MB) | Not taken. A handler that hashes its request would hold up short calls for milliseconds |
| One record for each handler | Not taken. Quick runs of 16 KB say nothing of 256 KB |
| A record for each power of two, first earned on a worker | Chosen. A handler that is rarely slow can still hold up short calls for that one run |

Tokio and deferred handlers are as before. The tail of short calls beside pushes was not measured.
