"""Single cases of `lanebreak cp -r`: folders as people make them, links, and sources and disks that change under a copy."""

import mmap
import os
import random
import shutil
import signal
import time
from pathlib import Path

from network import sh
from record import check

from nodes.cp import fresh
from nodes.folders import Copy, digest_of_folder, write_folder

SHARD_BYTES = 6_000_000
ODD_NAMES = [
    *(
        "with space",
        " edges ",
        "-rf",
        "new\nline",
        "tab\there",
        "back\\slash",
        "a:7400",
        "%2e%2e",
        "*?[",
        "'\"",
        "...",
        "dot.",
    ),
    *(
        "caf\u00e9",
        "cafe\u0301",
        "\u6a21\u578b",
        "\U0001f917",
        "README",
        "readme",
        ".DS_Store",
        "._x",
        "~$book.xlsx",
        "CON",
    ),
    *("n" * 255, "a-b", "a.b", "a/b", "a0", "/".join(["deep"] * 60), "/".join(["d" * 200] * 10)),
]


class Case:
    """It has a folder at the server, `there`, and one `here`."""

    def __init__(self, name, address, rng):
        self.name, self.rng, self.remote = name, rng, f"{address}/{name}"
        self.here, self.there = Path("here", name), Path("served", name)
        for folder in self.here, self.there:
            folder.mkdir(parents=True, exist_ok=True)

    def shards(self, count=3):
        return {f"{nth}.safetensors": fresh(self.rng, SHARD_BYTES) for nth in range(count)}

    def pull(self, name, to, *versions, **how):
        """With no version that it may bring, it has to fail."""
        return Copy(
            f"{self.remote}/{name}", self.here / to, **dict(versions=versions, owed=bool(versions)) | how
        )

    def push(self, name, to, *versions, **how):
        return Copy(
            self.here / name,
            f"{self.remote}/{to}",
            self.there / to,
            **dict(versions=versions, owed=bool(versions)) | how,
        )

    def refuses(self, copy, word):
        copy.wait()
        check("refusal", f"{self.name}: that {copy.said!r} has {word!r}", True, word in copy.said)


def halfway(copy):
    """Waits until a copy's draft has a block."""
    while copy.process.poll() is None and not any(
        it.stat().st_blocks for it in copy.lands.parent.glob(".lanebreak-draft-*/folder/*")
    ):
        time.sleep(0.002)
    return copy


def stopped(copy):
    halfway(copy).process.send_signal(signal.SIGSTOP)
    return copy


def go_on(copy):
    copy.process.send_signal(signal.SIGCONT)
    return copy.wait()


def odd_names(it):
    files = {name: fresh(it.rng, it.rng.randrange(3_000)) for name in ODD_NAMES} | {
        "empty": b"",
        "only/a/folder": None,
    }
    files |= {f"edge{nth}": fresh(it.rng, (1 << 20) + nth) for nth in (-1, 0, 1)} | {"zeros": bytes(3 << 20)}
    files |= {f"many/{nth % 50}/{nth}": fresh(it.rng, nth % 300) for nth in range(3_000)}
    write_folder(it.here / "odd", files)
    os.link(it.here / "odd/edge1", it.here / "odd/hard link")
    os.truncate(it.here / "odd/README", 5_000_000)
    version = digest_of_folder(it.here / "odd")
    it.push("odd", "run 7/\u6a21\u578b", version).wait()
    it.pull("run 7/\u6a21\u578b/", "n" * 255, version).wait()
    empty = write_folder(it.here / "empty", {})
    it.push("empty", "empty", empty).wait()
    it.pull("empty", "empty copy", empty).wait()
    it.refuses(it.pull("empty", "no-such-parent/empty"), "no-such-parent")


def links_inside(it):
    """A model hub's cache, and the two ways in which people point `latest` at a step."""
    write_folder(it.there, {"blobs/abc": fresh(it.rng, SHARD_BYTES), "snapshots/one": None})
    os.symlink("../../blobs/abc", it.there / "snapshots/one/model.safetensors")
    os.symlink("../../blobs", it.there / "snapshots/one/all")
    os.symlink("snapshots/one/", it.there / "relative")
    os.symlink((it.there / "snapshots/one").resolve(), it.there / "absolute")
    version = digest_of_folder(it.there / "snapshots/one")
    for name in "snapshots/one", "relative", "absolute":
        it.pull(name, Path(name).name, version).wait()
    check(
        "confined", "links in the copies", [], [str(path) for path in it.here.rglob("*") if path.is_symlink()]
    )


def links_outside(it):
    secret = write_folder("outside", {"secret": b"secret"})
    for name, target in dict(
        up="../../../outside", root=Path("outside").resolve(), dangling="nothing", circle="."
    ).items():
        write_folder(it.there / name, {"file": b"1"})
        os.symlink(target, it.there / name / "the-link")
        it.refuses(it.pull(name, name), "the-link")
    write_folder(it.here / "mine", {"file": b"2"})
    for name in "up/the-link", "root/the-link", "../../outside":
        it.pull(name, "stolen").wait()
        it.push("mine", f"{name}/planted").wait()
    check("confined", "what lies outside", secret, digest_of_folder("outside"))


def unfit_files(it):
    """Each is refused by its name, and is never left out in silence."""
    for side, copy in (it.there, it.pull), (it.here, it.push):
        for name in "pipe", "latin", "open":
            write_folder(side / name, {"file": b"1"})
        os.mkfifo(side / "pipe/the-pipe")
        (side / "latin" / os.fsdecode(b"caf\xe9")).touch()
        it.refuses(copy("pipe", "copy"), "the-pipe")
        it.refuses(copy("latin", "copy"), "caf")
        with open(side / "open/half-written", "wb"):
            it.refuses(copy("open", "copy"), "half-written")


def taken_names(it):
    files = it.shards(1)
    others = dict(other=it.shards(1), more=files | {"notes": b"mine"}, empty={})
    for source, side, copy in (it.there, it.here, it.pull), (it.here, it.there, it.push):
        version = write_folder(source / "source", files)
        for name, contents in others.items():
            write_folder(side / name, contents)
            it.refuses(copy("source", name), "exists")
        for twin in [copy("source", "twice", version) for _ in range(3)]:
            twin.wait()
        copy("source", "twice", version).wait()


def rival_versions(it):
    for source, copy, name in (it.there, it.pull, "pulled"), (it.here, it.push, "pushed"):
        versions = {each: write_folder(source / each, it.shards()) for each in "ab"}
        for rival in [
            copy(each, name, version, owed=False, rivals=list(versions.values()))
            for each, version in versions.items()
        ]:
            rival.wait()


def replaced_under_a_pull(it):
    def in_place(folder):
        write_folder(folder, it.shards())

    def by_rename(folder):
        folder.rename(it.there / "old")
        in_place(folder)

    def by_removal(folder):
        (folder / "2.safetensors").unlink()

    for change in in_place, by_rename, by_removal:
        name = change.__name__
        before = write_folder(it.there / name, it.shards())
        copy = stopped(it.pull(name, name, before))
        change(it.there / name)
        # What a removal leaves is no version.
        later = [] if change is by_removal else [digest_of_folder(it.there / name)]
        copy.entry.add(versions=[before, *later], source_changed=True)
        go_on(copy)


def replaced_under_a_push(it):
    """The push is not stopped, since its leases would then hold up the writer."""
    copy = halfway(it.push("mine", "mine", write_folder(it.here / "mine", it.shards(5)), owed=False))
    version = write_folder(it.here / "mine", it.shards(5))
    if not copy.wait():
        it.push("mine", "mine", version).wait()


def rewritten_between_pulls(it):
    """With the earlier copy beside it, a pull needs no byte of the source unless the manifest has changed."""
    it.pull("live", "first", write_folder(it.there / "live", it.shards(1))).wait()
    it.pull("live", "written", write_folder(it.there / "live", it.shards(1))).wait()
    # As `weights += step` does to a `numpy.memmap`: each page is read before it is written.
    with open(it.there / "live/0.safetensors", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        mapped[:] = mapped[::-1]
    it.pull("live", "mapped", digest_of_folder(it.there / "live")).wait()


def full_disks(it):
    for source, side, copy in (it.there, it.here, it.pull), (it.here, it.there, it.push):
        version = write_folder(source / "source", it.shards())
        sh(f"mkdir {side}/small && mount -t tmpfs -o size=24m small {side}/small")
        (side / "small/filler").write_bytes(bytes(15_000_000))
        it.refuses(copy("source", "small/copy"), "space")
        (side / "small/filler").unlink()
        copy("source", "small/copy", version).wait()


def removed_drafts(it):
    for source, side, copy in (it.there, it.here, it.pull), (it.here, it.there, it.push):
        version = write_folder(source / "source", it.shards(5))
        first = stopped(copy("source", "copy", version, owed=False))
        for draft in side.glob(".lanebreak-draft-*"):
            shutil.rmtree(draft)
        go_on(first)
        copy("source", "copy", version).wait()


def power_loss(it):
    """A copy of the device, as it is when `cp` ends, has nothing of the kernel's cache."""
    for source, side, copy in (it.there, it.here, it.pull), (it.here, it.there, it.push):
        version = write_folder(source / "source", it.shards() | {"a/b/config.json": b"{}", "a/empty": None})
        sh(
            f"cd {side} && truncate -s 100M image && mkfs.ext4 -q image && mkdir disk rebooted && mount -o loop image disk"
        )
        copy("source", "disk/copy", version).wait()
        sh(f"cd {side} && cp --sparse=always image after && mount -o loop after rebooted")
        check("durable", f"{side}, after a loss of power", version, digest_of_folder(side / "rebooted/copy"))


CASES = [
    *(
        odd_names,
        links_inside,
        links_outside,
        unfit_files,
        taken_names,
        rival_versions,
        replaced_under_a_pull,
    ),
    *(replaced_under_a_push, rewritten_between_pulls, full_disks, removed_drafts, power_loss),
]


def main(seed, address):
    for case in CASES:
        case(Case(case.__name__, address, random.Random(f"{seed} {case.__name__}")))
