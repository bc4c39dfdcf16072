"""Scenes of `cp -r` to ext4, amid what operators do. Each confirmed copy is read again after a loss of power."""

import fcntl
import os
import signal
import struct
import subprocess
import time
from collections.abc import Iterator
from itertools import count
from pathlib import Path

from network import Host, sh
from nodes.cp import fresh
from nodes.folders import Copy, digest_of_folder, write_folder
from record import check, now
from stage import PORT, Node, Stage

from scenes.storage import serve, thin_disk

SCENE_SECONDS = 75
# About what a copy takes, from its first block to its commit.
COPY_SECONDS = 0.5
SHARD_BYTES = 6_000_000
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)

# Each chore is some commands, with pauses between them. These run on the receiver's disk, where the copy is `runs/copy`.
AT_THE_RECEIVER = {
    "cp -a": ["cp -a runs/. $SPARE", "cp -a $SPARE/. runs"],
    "cp -al": ["cp -al runs/. $SPARE"],
    "rsync": ["rsync -a runs/ $SPARE", "rsync -a $SPARE/ runs"],
    "rsync --inplace": ["rsync -a runs/ $SPARE", "rsync -a --inplace $SPARE/ runs"],
    "tar": ["tar cf $SPARE -C runs .", "tar xf $SPARE -C runs"],
    "hardlink": ["hardlink --content runs/"],
    "mv": ["cp -a runs/. $SPARE", "mv runs $SPARE.old && mv -T $SPARE runs"],
    "ln -sfn": ["cp -a runs/. $SPARE", "ln -sfn $SPARE runs"],
    "rm -r": ["rm -r runs/.lanebreak-draft-*"],
}
# These run beside the source, which is `step`, and is copied as `latest`.
AT_THE_SOURCE = {
    "source: cp -al": ["cp -al step $SPARE", "rm -r $SPARE"],
    "source: rsync": ["rsync -a --link-dest=../step step/ $SPARE"],
    "source: tar": ["tar cf $SPARE step"],
    "source: hardlink": ["hardlink --content step"],
    "source: ln -sfn": ["ln -sfn next latest"],
    "source: rm -r": ["ln -sfn next latest", "rm -r step"],
}
# After any other chore a copy may fail, since files or names have gone for a moment. The next must then succeed.
HARMLESS = {"cp -al", "ln -sfn", "source: cp -al", "source: rsync", "source: tar", "source: ln -sfn"}


class Round:
    """One folder is pushed or pulled, to a disk of its own."""

    def __init__(self, stage: Stage, server: Node, client: Host, number: int, is_thin: bool) -> None:
        self.server, self.client, self.address = server, client, f"{server.host.ip}:{PORT}"
        self.stage, self.rng, self.is_push = stage, stage.rng, number % 2 == 0
        near, far = ("here", "served") if self.is_push else ("served", "here")
        self.source, self.disk = Path(near, f"source{number}"), Path(far, f"disk{number}")
        self.lands, self.pool = self.disk / "runs/copy", Path(f"{self.disk}.pool")
        shards = {f"{nth}.safetensors": fresh(self.rng, SHARD_BYTES) for nth in range(4)}
        small = {f"extra/{nth}.json": fresh(self.rng, 2_000) for nth in range(20)}
        files = shards | small | {"twin": small["extra/0.json"], "zeros": bytes(2 << 20), "empty": None}
        self.versions = [
            write_folder(self.source / "step", files),
            write_folder(self.source / "next", small),
        ]
        (self.source / "latest").symlink_to("step")
        thin_disk(str(self.disk))
        if not is_thin:
            self.grow_the_pool()
        sh(f"cd {self.disk} && mkdir first && ln -s first runs && sync -f .")

    def grow_the_pool(self) -> None:
        (self.pool / "filler").unlink()

    def copy(self, owed: bool) -> Copy:
        """Returns at a random moment of the copy."""
        ends = [self.source / "latest", self.lands]
        words = [str(it).replace("served", self.address, 1) for it in ends]
        versions = [self.versions[os.readlink(self.source / "latest") == "next"]]
        copy = Copy(*words, self.lands, inside=self.client.inside, versions=versions, owed=owed)
        while copy.process.poll() is None and not any(self.disk.glob("runs/.lanebreak-draft-*")):
            time.sleep(0.002)
        time.sleep(self.rng.uniform(0, COPY_SECONDS))
        return copy

    def do_a_chore(self, copy: Copy) -> None:
        """None is done to a finished copy, which is its user's to spoil."""
        name, commands = self.rng.choice([*AT_THE_RECEIVER.items(), *AT_THE_SOURCE.items()])
        if name not in HARMLESS:
            copy.entry.add(owed=False)
        if name == "source: rm -r" and not self.is_push:
            copy.entry.add(versions=self.versions)
        folder = self.disk if name in AT_THE_RECEIVER else self.source
        environment = os.environ | {"SPARE": f"spare{self.rng.randrange(1 << 30)}"}
        with self.stage.fault(name, self.server):
            for command in commands:
                if not self.lands.exists():
                    subprocess.run(command, shell=True, cwd=folder, env=environment, capture_output=True)
                    time.sleep(self.rng.uniform(0, COPY_SECONDS / 3))

    def lose_power(self, copy: Copy | None = None) -> None:
        """The disk takes no further write, the processes die, and the disk is mounted anew."""
        with self.stage.fault("kill", self.server):
            disk = os.open(self.disk, os.O_RDONLY)
            fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH)
            os.close(disk)
            self.server.stop(signal.SIGKILL)
            if copy:
                copy.process.kill()
                copy.process.wait()
            sh(f"umount {self.disk} && mount -o loop {self.pool}/image {self.disk}")
            self.server.start()

    def judge(self, copy: Copy) -> None:
        """A copy that has failed is run again."""
        if copy.process.returncode != 0:
            # The link may have been switched since a commit that was not confirmed.
            is_outdated = self.lands.exists() and os.readlink(self.source / "latest") == "next"
            copy = self.copy(owed=not is_outdated)
            copy.wait()
        confirmed = digest_of_folder(self.lands)
        self.lose_power()
        if copy.process.returncode == 0:
            check("durable", f"{self.lands}, after a loss of power", confirmed, digest_of_folder(self.lands))
        sh(f"umount {self.disk} && umount -l {self.pool} && rm -r {self.source}")


def rounds(stage: Stage, is_thin: bool = False) -> Iterator[Round]:
    os.mkdir("here")
    server, _ = serve(stage, "server", "served", mbps=400)
    client, until = stage.host(), now() + SCENE_SECONDS
    for number in count():
        if now() > until:
            break
        yield Round(stage, server, client, number, is_thin)
    stage.finish()


def chores(stage: Stage) -> None:
    """Under `cp -r`, folders are backed up, restored, linked, moved and removed, and links are switched."""
    for it in rounds(stage):
        copy = it.copy(owed=True)
        for _ in range(stage.rng.choice([1, 1, 2])):
            it.do_a_chore(copy)
        copy.wait()
        it.judge(copy)


def writebacks(stage: Stage) -> None:
    """The same, while write-back fails. Another program may be told of that first, and the disk may recover."""
    for it in rounds(stage, is_thin=True):
        copy, recovers = it.copy(owed=False), stage.rng.random() < 0.7
        subprocess.run(f"sync {it.disk}/runs/.lanebreak-draft-*/folder/*", shell=True, capture_output=True)
        if recovers:
            it.grow_the_pool()
            it.do_a_chore(copy)
        copy.wait()
        if not recovers:
            it.grow_the_pool()
        it.judge(copy)


def blackouts(stage: Stage) -> None:
    """The same, but power is lost in the middle of the copy, which is then run again."""
    for it in rounds(stage):
        copy = it.copy(owed=False)
        it.do_a_chore(copy)
        it.lose_power(copy)
        copy.wait()
        it.judge(copy)
