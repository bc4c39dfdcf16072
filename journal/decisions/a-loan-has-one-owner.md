# A loan has one owner

## The problem

Three successes with wrong bytes had one root: [a stale head](../bugs/fixed/bug-a-second-try-kept-the-first-ones-head.md), [an overwritten request](../bugs/fixed/bug-a-call-into-its-own-request-was-sent-again-half-overwritten.md) and [zeros from a page](../bugs/fixed/bug-a-page-left-zeros-in-a-programs-own-buffer.md).
A caller's buffer passed through three wrappers, each written for one feature. `Lent` kept bytes aside, `Borrowed` made it plain for pages, and `Returning` brought it back for another try. The outermost kept the inner ones' state from try to try, and hid what they could do.
Services and names each had their own copy of the code for a second try.

## Options

Only the last was built. The others were judged by reading.

| Option | Verdict |
|---|---|
| Empty the store when the buffer goes home | Mends the stale head alone. A kept panic still passes to the next try, and a response that came whole too late still takes the buffer away |
| A `reset` on the protocol's `Buffer` | One more method that each wrapper must pass on, which is how pages were lost |
| The call's slot owns the buffer | A cancelled call's slot lasts until its server answers, but a binding needs its memory back with no word from a peer |
| **A counted `Loan`, and a new borrower for each try** | Nothing needs resetting, since a try's state is made with it. The buffer is dropped with the loan's last user |

`KeptCall` is the one copy of a call for another try. It finds the loan through the slot, which holds it weakly until a response is whole.

For the overlap of request and buffer:

| Option | Verdict |
|---|---|
| Refuse it for declared methods | Breaks programs that the guides allow |
| Do not retry such a call | Breaks the promise that a declared call outlasts a crash |
| Copy in each binding | Three copies of a rule, and none for Rust |
| Copy every long request of a declared call into a buffer | Would also cover two mappings of one file. But the guides promise no copy, and most such requests overlap nothing |
| **Copy in `call_into`, if the addresses overlap** | One place, and a cost only for the calls that need it |

## Wrong guesses

- The stale head at equal lengths looked like a second cause, since three earlier calls should have made the buffer plain. They do not if the requests are long.
- A test for a call's lost urgency failed on the mended code too. The call had kept its urgency, and had joined a bundle that nobody looked at.
