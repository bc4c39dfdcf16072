# Shards share their sessions, and a call carries its key and its lookup

**The problem.** The first draft of [the new lane](the-new-lane.md) knew one key, and no lookups. Eight shards that began together sent eight hellos, and a shard that always had a bundle open kept its own session for good.

## The rules

**K8.** A shard has a *peer* for each address and role. It asks for the key at each HELLO, and checks for each send that its session's key is still the role's.

**S11.** *Policy* (`bundles/caller/peers.rs`, `greeting.rs`): a shard sends no HELLO for up to 40 ms while another has one out to the same peer, and takes a channel of the session that results.
One that is welcomed to a new session uses another shard's instead, if that is proven and has the same `incarnation` and key. A channel whose key or session has been replaced takes no new call, and its open calls finish in it.

**S1, S2.** Where the driver offers the kernel's randomness, a nonce and a session's name come from that. A name then repeats with odds of 2^-55 for each earlier one, as it always could across a restart.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| What names a peer | Its address and role | Its address and key. A call that waits for a welcome must take up a new key, and a pair key comes only after a REJECT |
| A channel that is outdated and busy | Its peer is *retired*, and a fresh peer takes the new calls. One rule serves rotation and convergence | Two channels in one peer, which every packet and timer would have to tell apart |
| How a waiting shard learns of the welcome | It looks after 100 us, and then after half the time that it has waited | Waking it, which needs a way between shards in every driver. One nonce for all shards, since a WELCOME goes to one |
| A held call (S10) | It is read back out of its block, and joins a new bundle on its release | Keeping the block and narrowing the mask. Calls for other names would then show their bytes to the wrong server |
| `connect` | A bundle that ends when it could leave | A ping, which a draining server refuses and the metrics count |

A retired peer forgets its gate and its path. That is once for each rotation.

## Figures

On the virtual network, with eight shards (`bundles/tests/sessions.rs`):

| | Before | After |
|---|---|---|
| Hellos when all begin together, or resume after a quiet second | 8 | 1 |
| Sessions in use after all have waited 300 ms for a paused server | up to 8 | 1 |

The two copies of [a restored snapshot](../bugs/fixed/bug-two-restored-snapshots-repeat-nonces.md) now open different sessions on this lane. Those that were open in the snapshot still repeat their nonces.

## What the old tests found

| Find | Cure |
|---|---|
| A hello waited behind 100 frames, and was repeated while its welcome lay in the caller's socket. Both were [an old bug](../bugs/fixed/bug-a-busy-caller-took-its-hellos-for-lost.md) | Up to 16 hellos lead each pass, and their timeout includes the wait in the socket |
| 14 of 400 calls failed when all of their servers restarted | A found successor earns two probes, as on the old lane |
| Each idle peer had a waking of its own, and each handshake a needless one | They share the old lane's grid |
| MISDIRECTED was believed after 250 ms, like a wrong key | Another member can send it while an address moves, so it again only words the error |
