# An independent record of 44806875, judged against each promise

Ids such as mixed-4 are those of the entries in [`bugs/`](../bugs).

"Held" means that no breach was found in the cases named, through Python. It does not overrule a known bug whose script was not run here.
"Broken" means that a script showed it here. A blank reason means that no rule or script here tests that promise.

## The records

Five Python hosts and three caches ran under roles, with 104 steps of rotation and 101 changes of members.
The four records have 265,514 calls, 8,432 streams and long calls, 4,202 transfers and 66,788 cache keys.
They have 31 kills, 19 closes with no drain (kills, at a cache), 20 restarts on a full /dev/shm, 13 drains, 26 pauses, 52 cuts, 25 forks that ended, and 28 spoilings of the link's counters.

Each record lasted 70 to 80 s. Their seeds were 5101 to 5104. Two checkers of the review's own judged each. Neither they nor the records were kept.

Two limits:

- The machine's load average reached 139 on 32 cores. So small lateness is reported, and not judged.
- The fault that damages packets sent its copies past the bridge's filter. So the cuts of seed 5102 were not whole, and its flags for P38 (1), P50 (17) and P65 (1) are left out. The other seeds have none.

| Rule of the second checker | Cases | Flagged |
|---|---|---|
| P1 P19 request and metadata are exact | 251,138 | 0 |
| P1 the response is its own | 204,387 | 0 |
| P15 not executed | 13,702 | 0 |
| P16 executed | 216,797 | 0 |
| P16 executed (one-way) | 19,243 | 0 |
| P17 it ran where it was sent | 114,949 | 0 |
| P3 P36 P45 P160 once, or once on each of two hosts | 251,138 | 0 |
| P35 Q37 Q38 past a dead peer the backup's error comes in 0.8 s | 3 | 3 |
| P35 Q37 Q38 past a dead peer the backup's response comes in 0.8 s | 56 | 0 |
| P41 a quorum has n responses, or is out of reach | 4,093 | 0 |
| P46 P47 a prefix, and all if it ended cleanly | 6,136 | 0 |
| P56 P57 P59 P60 a read is a whole version that no confirmed write had replaced | 9,928 | 0 |
| P68 P69 P270 a read is a whole version that no confirmed write had replaced | 27,680 | 0 |
| P96 Q140 a forked child gets ForkError, and its own endpoint works | 25 | 0 |

## Each promise

| | Verdict | Why |
|---|---|---|
| P1 | **broken** | mixed-4, after a fork in Rust. The records have no wrong byte |
| P2 | **broken** | mixed-17 (known). Five calls of 232,553 also ended late in the records, on starved cores |
| P3 | **broken** | names-1 (known), after a spoilt file. The records have no second run |
| P4 | not judged |  |
| P5 | not judged |  |
| P6 | not judged | No wrong byte, second run or false outcome under these faults. For time see P2. No reordering |
| P7 | not judged |  |
| P8 | not judged |  |
| P9 | not judged |  |
| P10 | held | 47,085 returned buffers |
| P11 | not judged | 111 of 32,118 ended late, on starved cores |
| P12 | not judged | Two of the five late ends followed a pause |
| P13 | not judged | 130 first lines of Python ran late, one by over 50 ms, on starved cores |
| P14 | not judged | 8 of 366 were told late, on starved cores |
| P15 | **broken** | names-1 (known), after a spoilt file. All 13,702 in the records were true |
| P16 | **broken** | mixed-3, mixed-4, names-3 (known). The records have no case |
| P17 | held | 251,138 calls |
| P18 | held | 8,139 errors. No panic was tried |
| P19 | held | 251,138 calls |
| P20 | held | 204,387 responses |
| P21 | **broken** | mixed-11 |
| P22 | **broken** | record-4 (known) |
| P23 | **broken** | record-4 (known) |
| P24 | not judged |  |
| P25 | **broken** | record-6 (known) |
| P26 | not judged |  |
| P27 | not judged |  |
| P28 | **broken** | mixed-8, 9, 12 and 16; record-5 (known). The records have 21 refusals over a second from any fault |
| P29 | held | 5,242 calls in drains |
| P30 | held | The same |
| P31 | held | The same, and goodbyes to 8,000 sessions |
| P32 | held | 5 drains. No second signal |
| P33 | **broken** | mixed-10, mixed-17 |
| P34 | not judged |  |
| P35 | **broken** | mixed-1, mixed-16. Two of 13,484 failed in the records |
| P36 | held | 59,214 hedged calls |
| P37 | not judged |  |
| P38 | held | 16 cases, without seed 5102 |
| P39 | not judged | 13 early refusals. The two that were read fit names-13 and P222 |
| P40 | not judged | See the refusals of P28 |
| P41 | **broken** | mixed-15. The counts of 4,093 quorums in the records were right |
| P42 | held | For dead peers. For a slow one see mixed-15 |
| P43 | not judged |  |
| P44 | **broken** | mixed-14. In the records 48 of 430 were late or ran |
| P45 | **broken** | mixed-3. No stream ran twice |
| P46 | held | 6,136 streams |
| P47 | held | The same |
| P48 | not judged | 5 of 1,375 ended late, on starved cores |
| P49 | **broken** | mixed-5; record-1 (known) |
| P50 | held | 83 clients and 115 handlers, without seed 5102 |
| P51 | not judged |  |
| P52 | not judged |  |
| P53 | held | 453 streams |
| P54 | not judged |  |
| P55 | not judged | 3 of 41 failed, all by key or member, which fits record-1 |
| P56 | held | 9,928 reads, on tmpfs |
| P57 | held | The same |
| P58 | not judged |  |
| P59 | held | The same, for pulls |
| P60 | held | The same |
| P61 | held | 2,115 pushes |
| P62 | not judged |  |
| P63 | **broken** | record-2 (known). 27 of 285 in the records |
| P64 | held | 2,560 transfers |
| P65 | held | 28 cases of silence, without seed 5102 |
| P66 | not judged |  |
| P67 | not judged |  |
| P68 | held | 27,680 hits |
| P69 | **broken** | names-4 (known). The records have no stale hit |
| P70 | not judged |  |
| P71 | held | 14,445 reads, with a fixed list |
| P72 | not judged | 7 of 66,745 keys ended late |
| P73 | held | 27,680 hits |
| P74 | held | 33,855 keys, with a fixed list |
| P75 | not judged |  |
| P76 | not judged |  |
| P77 | not judged |  |
| P78 | not judged |  |
| P79 | not judged |  |
| P80 | not judged |  |
| P81 | not judged |  |
| P82 | not judged |  |
| P83 | not judged |  |
| P84 | not judged |  |
| P85 | not judged |  |
| P86 | not judged |  |
| P87 | **broken** | mixed-3, mixed-17 |
| P88 | held | As P10 |
| P89 | **broken** | layers-3 (known). 16,941 lent responses came back once |
| P90 | not judged |  |
| P91 | not judged |  |
| P92 | held | Lists of buffers only |
| P93 | **broken** | mixed-3, mixed-5 |
| P94 | **broken** | record-2 (known), and the pushes of mixed-17 |
| P95 | not judged |  |
| P96 | held | 25 children in the records. Exits were not judged |
| P97 | not judged |  |
| P98 | not judged |  |
| P99 | not judged |  |
| P100 | not judged |  |
| P101 | not judged |  |
| P102 | not judged |  |
| P103 | not judged |  |
| P104 | not judged |  |
| P105 | not judged |  |
| P106 | not judged |  |
| P107 | not judged |  |
| P108 | not judged |  |
| P109 | held | No crash, with damaged and repeated packets |
| P110 | not judged |  |
| P111 | not judged |  |
| P112 | not judged |  |
| P113 | not judged | One call of a removed key ran late with no pause, which fits record-8 |
| P114 | not judged |  |
| P115 | not judged |  |
| P116 | not judged |  |
| P117 | **broken** | mixed-6 |
| P118 | not judged |  |
| P119 | not judged |  |
| P120 | not judged |  |
| P121 | **broken** | mixed-5. No failure in the records was traced to a rotation |
| P122 | not judged | As P113 |
| P123 | not judged |  |
| P124 | not judged |  |
| P125 | not judged |  |
| P126 | not judged |  |
| P127 | not judged |  |
| P128 | not judged |  |
| P129 | not judged |  |
| P130 | not judged |  |
| P131 | held | calls worked. Runs were not counted there |
| P132 | **broken** | mixed-13 |
| P133 | not judged |  |
| P134 | not judged |  |
| P135 | not judged |  |
| P136 | not judged |  |
| P137 | not judged |  |
| P138 | not judged |  |
| P139 | held | |
| P140 | not judged |  |
| P141 | not judged |  |
| P142 | not judged |  |
| P143 | not judged |  |
| P144 | held | no call failed |
| P145 | not judged |  |
| P146 | not judged |  |
| P147 | not judged |  |
| P148 | not judged |  |
| P149 | not judged |  |
| P150 | not judged |  |
| P151 | not judged |  |
| P152 | not judged |  |
| P153 | not judged |  |
| P154 | not judged |  |
| P155 | not judged |  |
| P160 | held | At most once. For time see P2 |
| P161 | **broken** | mixed-9. None of 3,235 failed in the records |
| P162 | **broken** | once-1 (known). The records have no case |
| P163 | **broken** | mixed-1, mixed-16 |
| P164 | not judged |  |
| P165 | not judged |  |
| P180 | held | 251,138 calls |
| P181 | held | 8,693 forbidden calls. None ran |
| P182 | **broken** | record-3 and record-8 (known). Five cases in the records |
| P183 | held | As P180 |
| P184 | not judged |  |
| P185 | not judged |  |
| P186 | not judged |  |
| P187 | not judged |  |
| P200 | not judged |  |
| P201 | not judged |  |
| P202 | not judged |  |
| P210 | not judged |  |
| P211 | not judged |  |
| P220 | **broken** | mixed-7. All 440 in the records succeeded |
| P221 | not judged |  |
| P222 | held | As P29, for the outcome only |
| P223 | held | As P29 |
| P224 | held | |
| P230 | not judged |  |
| P231 | not judged |  |
| P250 | not judged |  |
| P251 | not judged |  |
| P252 | not judged |  |
| P253 | not judged |  |
| P254 | not judged |  |
| P255 | not judged |  |
| P256 | not judged |  |
| P257 | not judged |  |
| P270 | **broken** | cache-1 (known). The records have no case |

## Part 2

- **Broken:** Q27 (mixed-15), Q33 (mixed-7), Q37 (mixed-1), Q38 (mixed-2). Known: Q12 (names-13), Q47 (names-11), Q141 (record-2), and Q154 (343 handlers in the records).
- **Held in the records:** Q11, Q15 to Q17, Q32, Q34, Q46, Q49, Q54, Q57, Q63, Q65 to Q69, Q71, Q140 and Q162.
- **Not judged:** all others.
