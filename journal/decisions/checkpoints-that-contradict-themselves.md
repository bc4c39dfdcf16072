# Checkpoints that contradict themselves, exact versions, and exclusions

## The problem

[A folder that rests half-saved](../bugs/open/bug-a-folder-that-rests-half-saved-is-copied.md) was copied with success, and the half copy then kept its name, so that repeating the command failed.
No sender can tell every such folder from a finished one. The same holds for [another user's idle writer](../bugs/open/bug-another-users-idle-writer-goes-unnoticed.md) and [a map on another host](../bugs/open/bug-a-map-on-another-host-can-make-a-mix.md).
An independent review froze real saves at many moments. Checks of formats refused 57 of 73 states of a save into a new folder, and none of 26 mixes of two saves. Hashes refused all 26.

## The decision

- By default a copy refuses what contradicts itself. That needs no help from the writer. `--as-is` turns it off.
- `--version` takes only the manifest that has a given hash. That is exact, but needs the writer to publish the ID. The manifest's encoding is unchanged, since stored drafts are named by its hash.
- `--exclude` leaves a live log out, and errors name the changing file. Nothing guesses which files are logs: [that gave wrong answers](../bugs/open/bug-a-folder-that-never-rests-cannot-be-copied.md).

## Rules that would refuse good folders

| Obvious rule | What it would refuse | So |
|---|---|---|
| An index needs all its shards | Transformers 5.27 leaves the old index behind when it saves one file over a sharded save (seen). A download of one format can bring another's index | An index with none of its shards passes beside other weights |
| A `.distcp` needs `.metadata` | With `use_collectives=False`, PyTorch 2.13 writes `__0.metadata` (seen) | Either will do |
| Any `N-of-M` needs all M | Parts of data sets; series that count from 0; an earlier save's leftovers; one rank's `shard-00001-model-...` | Only weights count, and an index or one whole series is enough |
| A `.safetensors` needs a header | Pointers of Git LFS, and a hub cache's empty markers under `.no_exist` | Only a header that calls for more bytes, or an empty file elsewhere |
| A `.pt`, `.pth` or `.bin` may not be empty | Python's path files, and any empty file of those names | It passes |

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| Who checks a pull? | The puller: names before it fetches, and contents in its verified draft. It needs nothing of the server, and the draft is reused | The server would refuse sooner, but an older one would check nothing. Fetching headers first has every puller ask the source for the same blocks |
| Parsers | `serde_json`, streaming, for only the offsets and names | The `safetensors` crate wants the whole file in one slice, and knows a fixed list of types. A zip needs only its last record found |
| Patterns | The `ignore` crate, so that the syntax is Git's. The server applies them, since an open log would fail its survey | Filtering the manifest at the puller |
| Naming the changed file in Rust | `Transfer::changed_file` | A field in `TransferError::Changed` breaks every program that matches it |

## Trials

With PyTorch 2.13, Transformers 5.27, safetensors 0.8 and Orbax 0.12:

- 18 whole folders were given an ID, pushed by it and pulled, and none was refused. They include variants, saves over other saves, zip64, TorchScript, four kinds of distributed save, Orbax's manager and a hub's cache.
- Their safetensors files and zips were cut by one byte and at a random place. All 74 were refused.
- Saves into a new folder were frozen, and copied aside as if the writer had died. Of 40 states that the loader failed on, 35 were refused: 3 of 6 by Transformers, 3 of 5 by `torch.save`, all 8 distributed and all 21 by Orbax.
- Four hostile headers and indexes of 100 MB took at most 2.3 s and 199 MB each. Longer ones are not read.

Seconds for `lanebreak id` and `lanebreak cp -r`, as they are and with `--as-is`. Each is the range of four alternating runs of a release build, on loopback and three cores of a busy virtual machine:

| Safetensors files | | Checked | `--as-is` |
|---|---|---|---|
| 4 of 128 MiB | `id` | 0.07 to 0.10 | 0.07 to 0.10 |
| | push | 1.11 to 1.28 | 1.15 to 1.24 |
| | pull | 1.08 to 1.48 | 0.95 to 1.12 |
| 5,000 of 4 KiB | `id` | 0.16 to 0.18 | 0.13 to 0.15 |
| | push | 0.66 to 0.74 | 0.65 to 0.76 |
| | pull | 0.70 to 0.79 | 0.68 to 0.78 |

So the checks take about 6 microseconds for each small file with such a name. Other files are not opened.
