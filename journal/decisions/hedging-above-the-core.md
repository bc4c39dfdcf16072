# Hedging above the new lane's core

**The problem.** In the old lane a hedged call reaches into the caller's sessions, windows and timers, so every call's path knows of pairs. The new lane's core should know only an address and a key.

## Choice

`bundles/lane/hedges.rs` wraps the core. A pair is two ordinary calls, whose tokens name the pair. The core offers four questions (`caller/inquiries.rs`), and asks one: whether a call may leave for a certain server. It asks that of every call anyway, for the watchdog.

| Rule | Old lane | New lane |
|---|---|---|
| No host runs both legs (F4) | The leg waits inside the core, and gives up its place in the window | The leg is refused as it is about to leave. The pair starts it anew once the first leg's server has answered |
| A backup's age | 32 bits in the WELCOME, and a bit that says that they have wrapped | The server's whole clock, which every answer improves |
| A service's pair with two silent members (F2) | Each leg asks what the other is doing | Legs never give up by themselves. The pair stops both |

**A wrong guess, made for the second time:** that a withheld leg could simply end. `a_backup_that_restarts_during_a_call_saves_it_from_a_peer_that_is_alive_but_stuck` failed at once. Only a second leg is started anew. A first leg that is withheld ends, since its pair then has a leg under way.

## No `twin` on the wire

[The wire](wire-version-4.md) was to let a second leg name its first, so that [a server's other address saves a call](../bugs/open/bug-a-servers-other-address-does-not-save-a-hedged-call.md). That was dropped before it was built.

| Option | Verdict |
|---|---|
| `twin` in a request | Both legs must reach one shard, so a HELLO must ask for one. The server must open another session's channel, record two numbers and answer in two channels. That is a second way into the duplicate table, for callers whose backup is no backup |
| Sending the first leg's own bundle to the other address | It needs no change of the wire, and Once holds by the bundle's numbers. But a server answers from the address of its HELLO, which is the one that is cut off. Not built |
| **The bug stays open** | Such a call ends *unknown*, which is true, and later calls use the other address |

A method that is declared idempotent may run twice, so its legs need no such rule.
