# A third search of Python

An independent review read all of the package and its connectors, and the parts of vLLM 0.32.0, LMCache 0.5.7 and SGLang 1.0.1 that they meet. It looked for lost data and wrong answers, then for hangs and crashes.

## Found, and mended

- [Many ways](../bugs/fixed/bug-engines-share-kv-across-a-small-change-of-weights.md#review) in which other weights or adapters passed for the same.
- [A cut stream that looked complete](../bugs/fixed/bug-a-loops-shutdown-made-a-cut-stream-look-complete.md) when its server's event loop shut down.
- By reading: the keys lacked `VLLM_PP_LAYER_PARTITION`, `SGLANG_PP_LAYER_PARTITION` and `SGLANG_AITER_KV_CACHE_LAYOUT`, which decide what a page holds. Stand-ins test that they have them now.
- [A closed cache's descriptors](../bugs/fixed/bug-a-closed-cache-kept-its-descriptors.md).
- [Two drains taken for one](../bugs/fixed/bug-two-drains-were-taken-for-one.md), which made a test fail by chance.

## Found sound

| Tried | Result |
|---|---|
| 20,714 calls, scattered reads, streams, steps and pushes from ten tasks, a third of them cancelled at random, while 43 kills, terminations and pauses hit servers of both styles | No wrong byte, short stream, false outcome, second execution or hang. No buffer was written after its call |
| Meanwhile 13,824 loads from caches that another thread closed at random | Every hit was right |
| A change of the working directory during a `pull_file` to a relative path | The file lands where it was asked for |
| A response that a child of `fork` keeps while its parent reuses the memory | Unchanged |
| PyTorch's tensors with an offset, no dimensions, a lazy conjugate, other strides or quantized | Sent exactly, or refused |
| A one-way message whose handler outlives its caller and its timeout | It runs to its end |
| By reading: a prefill engine put to sleep with blocks on offer; prompts' log-probabilities; LMCache's keys for media | vLLM refuses the first and loads nothing for the second, and the keys hold each item's whole hash |

The suite passed five times, twice beside six busy loops on three cores without the proxies' tests. The test of draining streams passed 630 times, and 3,482 more with other lengths.

## Seen, and mended after a review

- `drain` [did not wait for the handler of a one-way message](../bugs/fixed/bug-a-drain-did-not-wait-for-one-way-handlers.md).
- By reading: a stream that opened in the instant when a drain began could be refused as `Overloaded`, and not as `Draining`. Both are "not executed". `a_stream_that_opens_as_a_drain_begins_is_not_told_of_an_overload` races the two 500 times, and failed three runs of three with the old order.
- A child of `fork` that drained its parent's LMCache connector took the parent's wake-up. Now it gets a `ForkError`: `test_a_forked_child_cannot_take_the_wake_up_of_its_parents_connector`.

Not covered: any GPU, a whole SGLang engine, a real hub or object store, uvloop, and any Python but 3.11.
