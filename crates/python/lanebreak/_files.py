"""Which files may decide a model's KV, and the folders and links on the way to them."""

import operator
import os
import re
import stat
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeAlias

Step: TypeAlias = tuple[Path, tuple[int, int], bool]

WEIGHTS = {".safetensors", ".bin", ".pt", ".pth", ".gguf"}
# Which of the weights are loaded, how they are scaled, and the model's own code.
_SETTINGS = {".json", ".py"}
# What a trainer leaves beside the weights, and what decides only the sampling.
_IGNORED = re.compile(
    r"\..*|__pycache__|checkpoint-\d+|global_step\d+|(generation_config|trainer_state)\.json"
    r"|optimizer\.(bin|pt)|scaler\.pt|scheduler\.pt|training_args\.bin"
)


def may_decide_the_kv(entry: Path, is_folder: bool) -> bool:
    return not _IGNORED.fullmatch(entry.name) and (is_folder or entry.suffix in WEIGHTS | _SETTINGS)


def files_under(
    folder: Path, entering: Callable[[Path], None] = lambda _: None, above: tuple[Path, ...] = ()
) -> Iterator[Path]:
    """`entering` hears of each folder before it is listed."""
    if (real := folder.resolve()) in above:
        return
    entering(folder)
    for entry in sorted(folder.iterdir()):
        if may_decide_the_kv(entry, is_folder=False) and entry.is_file():
            yield entry
        # Nothing is loaded from a folder such as `lost+found`.
        elif (
            may_decide_the_kv(entry, is_folder=True)
            and entry.is_dir()
            and os.access(entry, os.R_OK | os.X_OK)
        ):
            yield from files_under(entry, entering, (*above, real))


def steps_to(path: Path) -> Iterator[Step]:
    """Each with two times that are both new if it was put there, and whether that is then the likely reason.

    Renaming a folder sets one of its own times alone. Its parent's time tells that from a `chmod`, or from a
    container's first write under it.
    """
    for step in [path, *path.parents]:
        status = step.lstat()
        is_link = stat.S_ISLNK(status.st_mode)
        times = status.st_ctime_ns, step.parent.stat().st_mtime_ns
        yield step, times, is_link or status.st_ctime_ns != status.st_mtime_ns
        if is_link:
            yield from steps_to(step.parent / step.readlink())


def was_put_there(step: Step, before: tuple[int, ...]) -> bool:
    """Since it had these times."""
    _, times, may_be_new = step
    return may_be_new and all(map(operator.ne, times, before))
