# A review of the fixes of loans, TCP, names and one-way messages

An independent review read those fixes, and ran the Python package in separate processes, beside 0e476101. It ran no C or Go program of its own.

## Found

All five came with the fixes. None gave a wrong byte, a second run or a false outcome.

| What happened | Now |
|---|---|
| [A rotation cut the connections of calls by TCP](../bugs/fixed/bug-a-rotation-cut-the-connections-of-calls-by-tcp.md) | Mended |
| [`srv:` stayed with a useless first name server](../bugs/fixed/bug-srv-stayed-with-a-first-name-server-that-was-of-no-use.md) | Mended |
| [A long one-way message waited for a copy that nobody made](../bugs/fixed/bug-a-long-message-waited-for-a-copy-that-nobody-made.md) | Mended, [but for Go](../bugs/open/bug-a-long-message-to-a-slow-go-handler-ends-unknown.md) |
| [A short pause costs a slow call into a buffer](../bugs/open/bug-a-short-pause-costs-a-slow-call-into-a-buffer.md) | Open |
| [A new caller's long pulls by TCP fail at a far server of 0.2.0](../decisions/only-the-server-vouches-for-a-connection.md) | Servers are upgraded first |

## What held

| Tried | Result |
|---|---|
| 4,900 calls into their own requests, whole and scattered, declared or not, through a service or by address, by UDP and TCP. 103 kills and 112 pauses | No wrong byte, late end, or write after a call's end |
| One `Lent` message in 15 kinds of use, short and long | It came back once, after its last read |
| 60,000 calls in bursts of 5,000, with mixed timeouts, cancellations, pauses, kills and new keys | No false outcome or second run. None was over 40 ms late |
| TCP with and without a proxy: links from 5 Mbit/s, up to 5% loss, round trips of up to 200 ms | No failed call |
| Seven cuts beyond a proxy, of 0.3 to 9.3 s, and four pauses of the server, of up to 10 s | No call failed that began over 0.75 s after the return |
| A first name server that fails, refuses or is silent, and a lost query | Members were found |

## The changed tests

All are as strict as before: they follow renamed types and new fields. The limit in the new `backlogs.rs` rose from 1,500 looks to 2,200 one commit after it was written, and still does not grow with the backlog.
`a_pause_of_the_whole_server_does_not_count_as_time_in_the_handler` asserts nothing if its message fails, so it could not show the third find.

## The corrected proofs

- **One-way messages.** It stands: no sign can come from a plain function.
- **A stale record**, and **an outsider that passes for a router.** Each now says truly that it holds only for want of a setting. So they are choices of a default, and not limits that no design can pass.

## Leads

- At 100 ms and 100 Mbit/s, 25 s of long calls opened 32 connections, where 0e476101 opened 16 to 22. An echo may wait behind a full queue for so long that good connections are replaced. No call failed.
- With no `nameserver` line, the C library asks this host, and `srv:` fails. 0e476101 does the same.
- By reading, an urgent bundle that finds the outbox full can then wait for a sweep behind 32 that wait for a window.
