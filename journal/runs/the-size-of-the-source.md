# The size of the source

The aim was that what 0.1.0 (694d3396) did should take a tenth less source. **That is missed.** At 76860f26 it takes 56,364 lines for 50,824, which is 11% more. New features add 12,386.

    scripts/count-source 694d3396 76860f26

| Crate | Before | Now, without new features | Change |
|---|--:|--:|--:|
| cache | 1,400 | 1,438 | +38 |
| cli | 1,355 | 1,337 | -18 |
| grpc | 4,707 | 3,457 | -1,250 |
| lanebreak | 10,237 | 12,551 | +2,314 |
| proto | 14,171 | 17,432 | +3,261 |
| python | 9,319 | 9,821 | +502 |
| stream | 2,275 | 2,330 | +55 |
| transfer | 5,641 | 6,227 | +586 |
| udp | 1,719 | 1,771 | +52 |
| All | 50,824 | 56,364 | +5,540 |

| New feature | Lines |
|---|--:|
| Folders and swarms | 2,612 |
| Go | 2,001 |
| Services | 1,895 |
| C | 1,258 |
| NAT and firewalls | 909 |
| Path MTU and lost marks | 736 |
| Slow steps and health | 654 |
| The completion queue | 647 |
| Watermarks and goodbyes | 499 |
| Stripes | 393 |
| A link that endpoints share | 298 |
| Roles | 236 |
| The cipher | 140 |
| The doctor's check of ECN, and the kernel's errors | 80 |
| Invited responses | 28 |
| All | 12,386 |

The count has every line of Rust, Python and Go under `crates/` and `go/`, with comments, examples and benchmarks, and without tests. It leaves out the lab, type stubs, and C's generated header and examples.

A file counts as a new feature's only if it exists for that feature alone. So the first table overstates the growth: it includes what features added to older files, such as the wire's new fields, their counters, and Python's methods for services and folders.
It also has the new controllers and the new driver, which replaced old ones. Against that, the completion queue took over some of Python's code. The doctor was in 0.1.0, and only its check of ECN is new.

The one large saving is in `grpc`, where an interceptor replaced the proxy's standby process.

The two lanes of `proto` have 305 named constants, where they had 262:

    git grep -E '^\s*(pub(\(.*\))? )?const [A-Z][A-Z_0-9]*:' 76860f26 -- crates/proto/src/express crates/proto/src/bulk ':!*tests*' | wc -l
