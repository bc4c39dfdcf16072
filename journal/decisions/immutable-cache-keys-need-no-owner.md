# Cache keys that name their contents need no witnesses

## Problem

The cache's [ownership rules](a-cache-believes-only-its-witnesses.md) keep a replaced value from coming back, and pay with misses.
Under a service, every value misses after a second with no client. Under a list of names, one dead server then hides the others' values.
The engines' connectors paid that too, though they never replace a value by a different one.

## Do the connectors' keys name their contents?

Checked by reading the connectors. No real engine was run.

| Key | What it holds | Names its contents |
|---|---|---|
| LMCache, under `LanebreakLMCacheConnector` | The engine's settings, rank, group and tokens. In the salt: the weights' digest, the adapter, and a random era after any update or reset | Yes |
| LMCache, under another connector | The model's name, rank, group and tokens, after a `tag` or the process's random one | No: the weights, data type and adapter are missing |
| Any other string that is given to `lmcache.Connector` | Whatever its caller likes | No |
| SGLang | The digest of the settings and weights, the rank, the layout, the tokens, and a random era after any update | Yes |
| SGLang with a `weights_tag` | The same, but the tag may stand for weights that cannot be read | Only by the user's word. A user who reuses a tag relies on `clear` |
| SGLang's backend outside an engine | The model's name in place of the digest | No |

So the first guess, that a whole connector could skip ownership, was wrong: one LMCache batch can hold both kinds.
LMCache's `weights_tag` is inside the salt, where the storage connector cannot see it. That connector has no `clear`, so ownership never protected a reused tag there.

## Options

| Option | Verdict |
|---|---|
| A setting of the client | Not built. LMCache would need two clients, and two clients with different settings could use one key, which would break the other's promises. A new field also breaks programs that write out `Options` |
| A flag in each request, and two tables in the server | Not built. It changes the wire, and every method needs a twin |
| **A reserved prefix of the key** | Built. The key itself tells every client and server which kind it is, so the kinds cannot mix |

## Which rules they skip

The first design skipped all six rules. That overlooked that `clear` is the remedy for a bad value: [cleared values came back](../bugs/fixed/bug-a-clear-missed-the-immutable-values-of-an-unlisted-server.md).
Now they skip only rules 4 and 6, which are the two that cost the misses. Every key of a fixed list of addresses already skips those. The wire is unchanged.
Under [dated facts](a-caches-past-is-dated-facts.md), which came later, only a delete or clear voids them.

## Result

Of 100 values of each kind, after 1.5 s with no client of a service, a new client finds no ordinary value and all 100 immutable ones.

    cargo nextest run -p lanebreak-cache immutable
    scripts/test-python -k outlast_a_time

## Cost

- A removed value [can come back](../bugs/open/bug-an-immutable-value-outlives-a-clear-that-no-server-recalls.md) if no server that saw the removal answers.
- The connectors' keys are 20 bytes longer, and differ from the last release's. So upgraded engines begin with a cold cache, and share nothing with older ones.
- A batch with both kinds makes two lookups at each server, side by side.
- No code was removed, since ordinary keys keep every rule.
