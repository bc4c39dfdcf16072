"""A transfer's result is true of its destination, even if it is cancelled, or its disk fails, around the rename.

Each scene runs in a process of its own, this file, whose syncs `strace` delays or fails.
"""

import asyncio
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import lanebreak
from lanebreak import errors

pytestmark = [
    pytest.mark.skipif(not shutil.which("strace"), reason="it needs strace"),
    pytest.mark.skipif(sys.version_info < (3, 11), reason="a cancellation cannot be deferred"),
]

SLOW = "delay_enter=500ms"


async def until(happened):
    while not happened():
        await asyncio.sleep(0.002)


async def times_out_when(happened, pull):
    async def expire():
        await until(happened)
        timeout.reschedule(0)

    try:
        async with asyncio.timeout(None) as timeout:
            expiring = asyncio.create_task(expire())
            await pull()
    except TimeoutError:
        return True
    finally:
        expiring.cancel()
    return False


async def timed_out_in_the_last_sync(pull, path):
    def is_syncing():
        return path.exists() or any(draft.stat().st_size for draft in path.parent.glob(".*/*/*"))

    if await times_out_when(is_syncing, pull):
        await asyncio.sleep(1)
        assert not path.exists(), "it timed out, and then made the file"


async def timed_out_after_the_rename(pull, path):
    assert not await times_out_when(path.exists, pull), "it timed out with the file in place"
    await asyncio.sleep(0.01)


async def cancelled_after_the_rename(pull, path):
    async def pull_and_go_on():
        pulled.append(await pull())
        await asyncio.sleep(10)

    pulled, task = [], asyncio.create_task(pull_and_go_on())
    await until(path.exists)
    task.cancel()
    await asyncio.wait([task])
    assert pulled, "it was cancelled with the file in place"
    assert task.cancelled(), "the cancellation was lost"


async def cancelled_through_its_parents_after_the_rename(pull, path):
    async def in_a_task(work):
        await asyncio.create_task(work)

    async def pull_and_go_on():
        await in_a_task(in_a_task(pull()))
        await asyncio.sleep(2)

    task = asyncio.create_task(pull_and_go_on())
    await until(path.exists)
    task.cancel()
    await asyncio.wait([task])
    assert task.cancelled(), "the cancellation was lost"


async def timed_out_through_its_parent_after_the_rename(pull, path):
    assert not await times_out_when(path.exists, lambda: asyncio.create_task(pull()))
    await asyncio.sleep(0.01)


async def stopped_by_a_parent_that_is_cleaning_up(pull, path):
    async def parent():
        child = asyncio.create_task(pull())
        try:
            await asyncio.sleep(10)
        except asyncio.CancelledError:
            child.cancel()
            await child
            await asyncio.sleep(0.01)

    task = asyncio.create_task(parent())
    await until(path.exists)
    task.cancel()
    await asyncio.wait([task])
    assert not task.cancelled(), "it was cancelled once, and heard of it twice"


async def timed_out_through_a_parent_that_is_cleaning_up(pull, path):
    asyncio.current_task().cancel()
    with pytest.raises(asyncio.CancelledError):
        await asyncio.sleep(10)
    await timed_out_through_its_parent_after_the_rename(pull, path)


async def cancelled_past_a_parent_that_is_cleaning_up(pull, path):
    async def cancel_the_child():
        await until(path.exists)
        child.cancel()

    asyncio.current_task().cancel()
    with pytest.raises(asyncio.CancelledError):
        await asyncio.sleep(10)
    child, cancelling = asyncio.create_task(pull()), asyncio.create_task(cancel_the_child())
    await child
    await asyncio.sleep(0.01)
    await cancelling


async def cancelled_through_a_parent_that_has_only_just_begun_to_wait(pull, path):
    async def parent():
        child = asyncio.create_task(pull())
        await until(path.exists)
        asyncio.get_running_loop().call_soon(task.cancel)
        await child
        await asyncio.sleep(2)

    task = asyncio.create_task(parent())
    await asyncio.wait([task])
    assert task.cancelled(), "the cancellation was lost"


async def cancelled_through_a_parent_while_it_runs(pull, path):
    """As by `asyncio.run`, whose handler of Ctrl-C cancels its task between any two lines."""

    def cancel_the_parent(_):
        if path.exists() and not task.cancelling():
            task.cancel()

    async def parent():
        await asyncio.create_task(pull(progress=cancel_the_parent))
        await asyncio.sleep(2)

    task = asyncio.create_task(parent())
    await asyncio.wait([task])
    assert task.cancelled(), "the cancellation was lost"


async def cancelled_through_two_parents_at_once(pull, path):
    async def parent():
        await child
        await asyncio.sleep(2)

    child, parents = asyncio.create_task(pull()), [asyncio.create_task(parent()) for _ in range(2)]
    await until(path.exists)
    for task in parents:
        task.cancel()
    await asyncio.wait(parents)
    assert all(task.cancelled() for task in parents), "a cancellation was lost"


async def given_up_after_the_rename(pull, path):
    def give_up(_):
        if path.exists():
            raise InterruptedError

    with pytest.raises(InterruptedError) as raised:
        await pull(progress=give_up)
    assert "may have replaced" in raised.value.__notes__[0]


async def failed_after_the_rename(pull, path):
    with pytest.raises(errors.Unsynced):
        await pull()
    assert path.read_bytes() == b"new"


@pytest.mark.parametrize(
    ("scene", "fault"),
    [
        (timed_out_in_the_last_sync, f"{SLOW}:when=1"),
        (timed_out_after_the_rename, f"{SLOW}:when=2"),
        (cancelled_after_the_rename, f"{SLOW}:when=2"),
        (cancelled_through_its_parents_after_the_rename, f"{SLOW}:when=2"),
        (timed_out_through_its_parent_after_the_rename, f"{SLOW}:when=2"),
        (stopped_by_a_parent_that_is_cleaning_up, f"{SLOW}:when=2"),
        (timed_out_through_a_parent_that_is_cleaning_up, f"{SLOW}:when=2"),
        (cancelled_past_a_parent_that_is_cleaning_up, f"{SLOW}:when=2"),
        (cancelled_through_a_parent_that_has_only_just_begun_to_wait, f"{SLOW}:when=2"),
        (cancelled_through_a_parent_while_it_runs, f"{SLOW}:when=2"),
        (cancelled_through_two_parents_at_once, f"{SLOW}:when=2"),
        (given_up_after_the_rename, f"{SLOW}:when=2"),
        (failed_after_the_rename, "error=EIO:when=2"),
    ],
)
def test_a_pull_tells_the_truth_about_its_file(scene, fault, tmp_path):
    strace = f"strace -f --seccomp-bpf -o /dev/null -e trace=fsync -e inject=fsync:{fault}".split()
    command = [*strace, sys.executable, __file__, scene.__name__, tmp_path / "file"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    assert done.returncode == 0, done.stderr


INTERRUPTED_PUSH = """
import lanebreak, os, signal, sys

def interrupt(progress):
    if progress.done_bytes:
        os.kill(os.getpid(), signal.SIGINT)

signal.signal(signal.SIGINT, signal.default_int_handler)
with lanebreak.Endpoint() as client:
    client.push_file(sys.argv[1], "file", sys.argv[2], progress=interrupt)
"""


def test_a_push_that_is_interrupted_in_its_commit_replaces_nothing_once_its_process_has_gone(tmp_path):
    test_a_pull_tells_the_truth_about_its_file(
        interrupted_in_another_process, "delay_enter=2s:when=1", tmp_path
    )


async def interrupted_in_another_process(_, path):
    async with lanebreak.AsyncEndpoint("127.0.0.1:0") as server:
        server.serve_folder(path.parent)
        command = [sys.executable, "-c", INTERRUPTED_PUSH, server.address, __file__]
        said = subprocess.run(command, capture_output=True, text=True, check=False).stderr
        assert "KeyboardInterrupt" in said, said
        was_too_late = path.exists()
        await asyncio.sleep(2.5)
        assert path.exists() == was_too_late, "it made the file afterwards"


async def main(scene, path):
    store = lanebreak.MemoryStore(100)
    store.insert("a", b"new")
    async with lanebreak.AsyncEndpoint("127.0.0.1:0") as server, lanebreak.AsyncEndpoint() as client:
        server.serve_memory(store)
        await scene(lambda **options: client.pull_file(server.address, "a", path, **options), path)


if __name__ == "__main__":
    asyncio.run(main(globals()[sys.argv[1]], Path(sys.argv[2])))
