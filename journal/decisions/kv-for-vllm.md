# Moving KV between vLLM's engines

## The problem

vLLM's disaggregated prefill is built for RDMA: the decoder reads the prefill engine's memory by address, and the prefill engine frees blocks on a timer
whether or not a read is under way. On TCP its users report slow transfers, hangs when a peer restarts, and pages reused under a transfer. A read here is a call
with a handler, so the prefill worker can check each read, and can know when the read is over. The design is mostly about using that.

## Who knows what is on offer

The scheduler decides that a request's blocks are held, and at the same moment the client gets the parameters. The workers own the memory, but hear of the
decision only with a later step. On a busy prefill engine that may be seconds after the decoder's first read arrives. Only the last option was built; the others fell to reasoning.

- **Let the read wait for that step.** It adds a prefill step to every first token, and a long step outlasts the call.
- **Let the scheduler call its workers.** It needs an endpoint in the scheduler, and a second path for when one of those calls fails.
- **Trust the block numbers in the parameters**, as a one-sided read does. A client writes those parameters.
- **Sign the offer.** The secret goes to the workers with every step, so a worker can check an offer that it has not heard of. Offers are numbered, and are announced in order.
  One beyond the last announced cannot have been freed, since freeing takes this worker's word. The same signature settles restarts, altered block numbers and, by a digest, the wrong prompt.

The offer rides in `remote_request_id`, which proxies treat as opaque, so there is no new key.

Expiry ends a lease but frees nothing while a response still reads the blocks; `Lent` says when. On a GPU the blocks are let go as soon as they are gathered.
At the decoder, an abort cancels nothing. It only stops new reads, and the load is reported when those in flight have ended, at most two seconds later.
Cancelling would save those seconds, but a copy to a GPU cannot be cancelled, and one way out is easier to trust than two.

vLLM's default on a failed load is to fail the request. Refusing to start without `recompute` would break every first try, and a warning would be missed, so the connector sets the policy and logs it.

## What real engines showed

`scripts/check-vllm` passed each check. With the prefill engine killed after 27% of the KV, the right tokens came 2.2 and 2.4 s later, on a crowded machine.
One surprise: when a client hangs up, vLLM's server sends the engine a second request with the same parameters and a dummy prompt, only to have the offer released.
The connector did release it, but warned of "another prompt". It is now quiet about those.

Fourteen bugs were planted one at a time, and the tests without engines caught each: among them, freeing under a reader, skipping the signature, a fixed secret, reviving a collected offer,
reporting an abort at once, taking a short response for a whole one, not waiting for a copy, and reading from the wrong rank.

**No GPU could be had.** `check_gpu.py` was run once with host tensors and with streams and events stubbed out. That shows that the indexing is right in four layouts and two types.
It shows nothing about streams, pinned memory or speed.

## The size and number of reads

Gbit/s on loopback, one run each, as MiB in a read by reads in flight. A single peer gets half of those.

| 1 x 16 | 4 x 16 | 8 x 16 | 16 x 8 | 2 x 32 | 4 x 32 |
|---|---|---|---|---|---|
| 36 | **39** | 35 | 29 | 50 | 48 |

More reads use more of the lane's threads. But on the rack 2 x 32 had a 1 KB P99 of 0.88 and 1.27 ms against 0.61 and 0.93 for 4 x 16, with no more goodput, and 4 x 32 doubles the pinned memory.

On the rack, tuned NIXL is about 1% ahead, so other shapes were tried there, twice each:

| | 4 x 4 (once) | **4 x 16** | 4 x 32 | 8 x 16 | 16 x 8 |
|---|---|---|---|---|---|
| Gbit/s | 8.82 | 9.05, 9.16 | 9.03, 9.17 | 9.12, 9.19 | 9.24, 9.29 |

Few long reads draw level with NIXL's 9.19 to 9.29. But they have the lowest rate on loopback, and would double the pinned memory, so the miss stands. I did not find where the last 1% goes.

Three runs in turn before the bulk lane's pacer was replaced, with the guide's command. The guide's figures for loopback are from then too; one run after it gave 47 Gbit/s.

| | Gbit/s | 1 KB P99, shared, ms | apart |
|---|---|---|---|
| Lanebreak | 9.07, 9.27, 9.15 | 1.24, 0.67, 0.82 | 1.02, 0.62, 0.72 |
| NIXL | 9.19, 9.26, 9.26 | 4.13, 2.80, 2.54 | 4.33, 3.48, 2.98 |
| Mooncake | 8.70, 8.04, 8.79 | 744, 839, 687 | 0.83, 1.01, 1.22 |

## Setting the peers up

My first rack gave the reader six cores and each sender two, as the lab does. NIXL then had 3.9 to 4.3 Gbit/s and Mooncake 2.0 to 3.6, and I nearly blamed incast. Their threads spin while they wait, and
starved their own I/O. With no pinning both doubled, so nothing is pinned. One run of 2 s each; the 1 KB P99s are in ms.

| On the rack | Gbit/s | Shared | Apart |
|---|---|---|---|
| NIXL, CUBIC | 8.0 | 226 | 1.0 |
| NIXL, BBR | 8.9 | 68 | 3.5 |
| NIXL, CUBIC, windows of 70 KB (two runs) | 8.6, 8.9 | 18, 67 | 1.0, 0.85 |
| **the same with four threads** | 9.3 | 2.6 | 2.1 |
| Mooncake, 1 lane to a peer | 7.5 | 623 | 0.47 |
| Mooncake, 2 lanes, windows of 70 KB | 7.4 | 835 | 0.78 |
| **Mooncake, its default lanes** | 8.4 | 759 | 1.0 |
| Mooncake, 16 lanes | 8.3 | 741 | 1.4 |
| Mooncake, BBR | 7.0 | 919 | 0.72 |
| Mooncake, `MC_USE_TENT=1` | 8.4 | 685 | 1.1 |

All have a shortest resend timer of 1 ms. Mooncake with one lane has the lowest tail apart of anything here, by leaving a fifth of the link idle.
On loopback NIXL had **19.8** with no extra threads, 18.3 with four, 13.9 with eight, and 13.3 with segments of 64 KB. Mooncake had 1.8 with one lane, 11.8 with four, **15.7** with sixteen, and 12.3 with TENT.
Mooncake failed a batch of 2,048 pages once, on a crowded machine; with longer queues and a longer admission timeout it has not since.

## What is left

The handlers and the reader are Python, so they share the GIL with the model's thread. With a thread at each end that never lets go of it willingly, loopback fell from 55 to 9.6 Gbit/s,
behind both peers. A worker that spends its time in PyTorch lets go far more often, but that was not measured. The cure would be to serve reads from Rust.
