"""A folder's ID, and the keyword arguments that it shares with the folder's copies."""

from collections.abc import Iterable
from typing import TypeAlias

from . import _native
from ._reactor import finish
from ._transfer import Path

Patterns: TypeAlias = str | Iterable[str]


def selection(as_is: bool, version: str | None, exclude: Patterns) -> tuple[bool, str | None, list[str]]:
    return as_is, version, [exclude] if isinstance(exclude, str) else list(exclude)


def folder_id(path: Path, *, exclude: Patterns = (), as_is: bool = False) -> str:
    """Hashes a folder whose save has finished. A copy with this as its `version` takes nothing else.

    `exclude` and `as_is` are as for `Endpoint.push_folder`.
    """
    return _native.folder_id(path, selection(as_is, None, exclude)).result()


async def folder_id_async(path: Path, *, exclude: Patterns = (), as_is: bool = False) -> str:
    """Like `folder_id`, for asyncio."""
    return await finish(_native.folder_id(path, selection(as_is, None, exclude)))
