"""Copies that are stopped half-way while something else happens to their name, their folder or their draft."""

import os
import random
import shutil
import signal
import stat
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import count
from pathlib import Path

from record import check, digest, digest_of_file, now

from nodes import repeat_on_threads
from nodes.cp import Copy, fresh, look, pull, push

SIZE = 10_000_000
_rounds = count()


def arrived(folder, data):
    """How many megabytes at the start of a draft in that folder are those of `data`."""
    for draft in Path(folder).glob(".lanebreak-draft-*/*/*"):
        try:
            held = draft.read_bytes()
        except FileNotFoundError:
            continue
        return next(
            (at for at in range(0, len(data), 10**6) if held[at : at + 10**6] != data[at : at + 10**6]),
            len(data),
        )
    return 0


def stopped_push(peer, folder, name, data, least=1):
    """A push that has begun at its server, as its bytes there prove, and is stopped. It may have failed or finished instead."""
    copy = push(*peer, name, data)
    while copy.process.poll() is None:
        if arrived(Path(folder, name).parent, data) >= least:
            copy.entry.add(claimed=now())
            break
        time.sleep(0.01)
    copy.signal(signal.SIGSTOP)
    return copy


def resume(copy):
    copy.process.send_signal(signal.SIGCONT)
    return copy.wait()


def kill(copy):
    copy.signal(signal.SIGKILL)
    copy.wait()


def overtaken(servers, folder, rng):
    """Pushes stall, later ones go through either server, and the stalled ones go on."""
    name, peer = f"round{next(_rounds)}/weights", lambda: rng.choice(list(servers.items()))
    first = fresh(rng, SIZE)
    stalled = [stopped_push(peer(), folder, name, first)]
    later = push(*peer(), name, fresh(rng, SIZE))
    # At the other server it waits for the draft, until the first is killed or the stalled push goes on.
    patience = now() + 4
    while later.process.poll() is None and now() < patience:
        time.sleep(0.02)
    if later.process.poll() is None:
        resume(stalled.pop())
    later.wait()
    for copy in stalled:
        resume(copy)
    look(name, Path(folder, name))
    pull(*peer(), name).wait()
    Path(folder, name).unlink(missing_ok=True)


def overtaken_in_a_commit(sluggish, servers, folder, rng):
    """One push is in the sync of its folder, a second waits behind it, and a third goes through another server."""
    name = f"commit{next(_rounds)}"
    first = push(*sluggish, name, fresh(rng, 1000))
    while first.process.poll() is None and not Path(folder, name).exists():
        time.sleep(0.01)
    second = push(*sluggish, name, fresh(rng, 1000))
    # Nothing shows that a push which waits has been answered. That takes milliseconds, at a server that has no faults.
    time.sleep(0.6)
    second.entry.add(claimed=now(), is_claim_presumed=True)
    third = push(*rng.choice(list(servers.items())), name, fresh(rng, 1000))
    with ThreadPoolExecutor() as waiters:
        list(waiters.map(Copy.wait, [first, second, third]))
    look(name, Path(folder, name))


def stalls(seed, servers, sluggish, folder):
    repeat_on_threads(
        seed,
        *[partial(overtaken, servers, folder)] * 3,
        partial(overtaken_in_a_commit, sluggish, servers, folder),
    )


def after_a_dead_push(seed, first, second, folder):
    rng = random.Random(seed)
    kill(stopped_push(first, folder, "dead/weights", fresh(rng, SIZE)))
    push(*second, "dead/weights", fresh(rng, SIZE)).wait()
    look("dead/weights", Path(folder, "dead/weights"))


def renamed_folder(peer, folder, name, rng):
    """The host puts a folder aside while a push to it is stopped, or has died."""
    old, aside = fresh(rng, SIZE), Path(rng.choice([folder, "."]), f"aside{next(_rounds)}")
    if not push(*peer, name, old).wait():
        return
    copy = stopped_push(peer, folder, name, fresh(rng, SIZE))
    Path(folder, name).parent.rename(aside)
    kept = digest_of_file(aside / "weights")
    if rng.random() < 0.5:
        ok = resume(copy)
    else:
        kill(copy)
        ok = push(*peer, name, fresh(rng, SIZE)).wait()
    # Unless the push was quicker than the signal, or its commit was already on its way.
    if kept == digest(old):
        # A commit that was already at its rename leaves the old file under another name.
        old_file = next(aside.glob("lanebreak-replaced-*"), aside / "weights")
        check("bystander", f"{old_file}, after a push to {name}", kept, digest_of_file(old_file))
        if ok:
            look(name, Path(folder, name))
    shutil.rmtree(aside)


def linked_draft(peer, folder, name, rng):
    """`cp -al` of a folder that has a draft."""
    here, twin = Path(folder, name).parent, name.replace("/", "-twin/")
    kill(stopped_push(peer, folder, name, data := fresh(rng, SIZE)))
    time.sleep(0.2)
    if here.exists():
        shutil.copytree(
            here, Path(folder, twin).parent, copy_function=os.link, ignore=shutil.ignore_patterns("weights")
        )
        push(*peer, name, data).wait()
        push(*peer, twin, fresh(rng, SIZE)).wait()
        for it in name, twin:
            look(it, Path(folder, it))
        shutil.rmtree(Path(folder, twin).parent)


def run_again(peer, folder, name, rng):
    kill(stopped_push(peer, folder, name, data := fresh(rng, 2 * SIZE), least=SIZE))
    push(*peer, name, data, had=arrived(Path(folder, name).parent, data)).wait()
    look(name, Path(folder, name))


def out_of_bounds(read_only, peer, folder, name, rng):
    """Names that lead outside, a server that is read-only, and a device as the destination."""
    outside, here = Path(f"outside{next(_rounds)}").absolute(), Path(folder, name).parent
    outside.write_bytes(secret := fresh(rng, 1000))
    here.mkdir()
    (here / "up").symlink_to(outside.parent)
    for way in f"../{outside.name}", f"{here.name}/../../{outside.name}", f"{here.name}/up/{outside.name}":
        check(
            "confined",
            f"a push to {way} succeeds",
            False,
            push(*peer, way, fresh(rng, 1000), forbidden=True).wait(),
        )
        check("confined", f"a pull of {way} succeeds", False, pull(*peer, way, forbidden=True).wait())
    check("confined", "a file outside the folder", digest(secret), digest_of_file(outside))
    check(
        "confined",
        "a push to a read-only server succeeds",
        False,
        push(*read_only, name, secret, forbidden=True).wait(),
    )
    check("confined", "the file that it would have made", None, digest_of_file(Path(folder, name)))
    push(*peer, name, secret).wait()
    os.mknod(null := Path(f"{outside}.null"), stat.S_IFCHR | 0o666, os.makedev(1, 3))
    pull(*peer, name, to=null, forbidden=True).wait()
    check("bystander", "a device that was pulled to is still one", True, null.is_char_device())


def main(seed, server, read_only, folder):
    def in_a_new_folder(case, rng):
        name = f"round{next(_rounds)}/weights"
        case(server, folder, name, rng)
        shutil.rmtree(Path(folder, name).parent, ignore_errors=True)
        time.sleep(0.3)

    cases = renamed_folder, linked_draft, run_again, partial(out_of_bounds, read_only)
    repeat_on_threads(seed, *[partial(in_a_new_folder, case) for case in cases])
