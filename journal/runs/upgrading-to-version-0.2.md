# Installing version 0.2, and upgrading to it

Three questions: does the package install outside its checkout, do programs of the last release (bcfcbf23) still run, and do stored files still open? These checks were made on c7ca18d3. On e66b3770, `cargo install` and the build of the Rust programs were repeated, but nothing was run.

## Installing by a git URL

`URL` was `file://` and the path of a bare clone. Everything ran in another folder.

| Command | Then |
|---|---|
| `cargo install --locked --git URL lanebreak-lab` | `lanebreak figures default --quick` ran the main job, scaled down to four cores. None of its 7,156 calls failed |
| `pip install git+URL`, in a new environment | `kv_service.py` made steps while it pulled shards and restarted a server, with no error |
| `lanebreak = { git = "URL" }`, and the crates of streams, transfers and gRPC, in a new Cargo project | It built the programs below |
| `scripts/install-c`, in a new clone | It served the programs in C, C++ and Go below |

## The programs of bcfcbf23's guides

Each was taken from that commit, and run against those installations.

| Programs | Result |
|---|---|
| The 10 Rust programs of the README and the guides | Unchanged, all pass |
| Its `test_documents.py`: every Python example, the first page as a script, and `mypy --strict` on the examples | Unchanged, 16 of 16 pass |
| `kv_service.py` and `traced_step.py`, and the example client and server of Rust and Python in all four pairs | Unchanged, all pass |
| The shell commands of the guides to transfers, deploying, gRPC and the lab | Unchanged, all pass |
| `shout.c`, and Go's example | Unchanged, both pass |
| `event_loop.cpp`, by CMake | `find_package(lanebreak 0.1)` **fails**, as it should, since each minor version has its own ABI. With `0.2`, the changelog's step, it passes |

The commands of the vLLM, LMCache and SGLang guides were not run.

## Stored files

Each old build wrote key files, served a folder, and was killed in the middle of pushes and pulls. The new build then took over.

| | 694d3396 | 44806875 | bcfcbf23 |
|---|---|---|---|
| Key files: plain, with no last newline, with two keys, and with a BOM, CRLF, comments and capitals | Open | Open | Open |
| Key files with roles, and their fingerprints | It has none | The same | The same |
| Served files, compared byte for byte | Equal | Equal | Equal |
| Served folders | It has none | Equal | Equal |
| Unfinished copies | Begin again, and end equal | Resume, and end equal | Resume, and end equal |
| Old drafts in a pulled folder, or left at the end | None | None | None |
| Calls between the old build and the new, either way | *Not executed*, naming both wire versions | The same | The same |

## The changelog's steps

| Step | Seen |
|---|---|
| Other ports | An old and a new server served one folder side by side, each to its own callers. The new one went on after the old had stopped |
| A key file in a served folder | Its pull is refused |
| Waiting for a silent peer | Four calls in a row took 1.84, 0.16, 0 and 0 s. With `fail_fast=False` each took 1.84 s |
| Modes | A source of 0600 arrived as 0600, and after `chmod a+r` as 0644 |
| Part of a checkpoint | Refused, and copied with `--as-is` |
| `lanebreak clean` | It removed the draft of a killed pull |
| A second store | `SetupError` |
| Metrics | One stream and one push count 1 each in the new metrics, and 0 in `lanebreak_calls_total` |

The steps for shared mounts, `lbgrpc` and vLLM were not tried here.
