"""A worker's KV cache, as buffers for calls to send or fill.

A *page* is one layer's part of one block. A read carries the pages of some blocks in some layers, layer by layer.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from dataclasses import dataclass
from typing import Any, Protocol, TypeAlias

from .. import Buffer, Lent, Pages

# journal/decisions/kv-for-vllm.md has the experiment that chose these.
READ_BYTES = 4 << 20
"""The most in one read, unless a page is larger."""
READS_IN_FLIGHT = 16
"""For a decode worker, from all its peers. At 1 Gbit/s they arrive in half a second, well within a call's two."""

Wait: TypeAlias = Callable[[], object]
"""Blocks until a copy has finished."""


@dataclass(frozen=True)
class Layer:
    memory: Buffer
    page_bytes: int
    stride: int = 1
    """Block b's page is page `b * stride` of the memory. Other layers' pages may lie between."""


def plan_reads(page_bytes: Sequence[int], blocks: int) -> Iterator[tuple[range, range]]:
    """Cuts a load into reads, as layers and blocks. Each has as few layers as it can, since each is a copy on a GPU."""
    pages = max(READ_BYTES // max(page_bytes), 1)
    layers_each, blocks_each = max(pages // blocks, 1), min(pages, blocks)
    for layer in range(0, len(page_bytes), layers_each):
        for block in range(0, blocks, blocks_each):
            yield (
                range(len(page_bytes))[layer : layer + layers_each],
                range(blocks)[block : block + blocks_each],
            )


class Pool(Protocol):
    page_bytes: Sequence[int]
    """For each layer."""

    async def lend(self, layers: range, blocks: Sequence[int], done: Callable[[], None]) -> Lent:
        """The pages as a response. `done` is called once nothing reads the blocks any more, even if this raises."""

    def fill(self, layers: range, blocks: Sequence[int]) -> AbstractAsyncContextManager[Any]:
        """Room for a response. It is in the blocks unless the body raises. Either way nothing writes to them after."""


class HostPool:
    """KV in host memory is sent from, and received into, the blocks themselves."""

    def __init__(self, layers: Sequence[Layer]) -> None:
        self.page_bytes: Sequence[int] = [layer.page_bytes for layer in layers]
        self._layers = layers

    async def lend(self, layers: range, blocks: Sequence[int], done: Callable[[], None]) -> Lent:
        try:
            return Lent(self._pages(layers, blocks), done)
        except BaseException:
            done()
            raise

    @asynccontextmanager
    async def fill(self, layers: range, blocks: Sequence[int]) -> AsyncIterator[list[Pages]]:
        yield self._pages(layers, blocks)

    def _pages(self, layers: range, blocks: Sequence[int]) -> list[Pages]:
        return [
            Pages(layer.memory, layer.page_bytes, [block * layer.stride for block in blocks])
            for layer in self._layers[layers.start : layers.stop]
        ]


class Device(Protocol):
    """Copies between blocks on a GPU and numbered buffers in pinned host memory. A copy starts, and ends later."""

    page_bytes: Sequence[int]
    buffers: Sequence[memoryview]

    def gather(self, layers: range, blocks: Sequence[int], buffer: int) -> Wait: ...

    def scatter(self, buffer: int, layers: range, blocks: Sequence[int]) -> Wait: ...


class StagedPool:
    """KV on a GPU passes through pinned buffers, one for each read, so that some reads copy while others travel."""

    def __init__(self, device: Device) -> None:
        self.page_bytes = device.page_bytes
        self._device = device
        self._free: asyncio.Queue[int] = asyncio.Queue()
        for buffer in range(len(device.buffers)):
            self._free.put_nowait(buffer)

    async def lend(self, layers: range, blocks: Sequence[int], done: Callable[[], None]) -> Lent:
        loop = asyncio.get_running_loop()

        def sent() -> None:
            if not loop.is_closed():
                loop.call_soon_threadsafe(self._free.put_nowait, buffer)

        try:
            buffer = await self._free.get()
            try:
                await _finish(self._device.gather(layers, blocks, buffer))
            except BaseException:
                self._free.put_nowait(buffer)
                raise
        finally:
            done()
        return Lent(self._room(buffer, layers, blocks), sent)

    @asynccontextmanager
    async def fill(self, layers: range, blocks: Sequence[int]) -> AsyncIterator[memoryview]:
        buffer = await self._free.get()
        try:
            yield self._room(buffer, layers, blocks)
            await _finish(self._device.scatter(buffer, layers, blocks))
        finally:
            self._free.put_nowait(buffer)

    def _room(self, buffer: int, layers: range, blocks: Sequence[int]) -> memoryview:
        return self._device.buffers[buffer][: size(self, layers, len(blocks))]


def size(pool: Pool, layers: range, blocks: int) -> int:
    return sum(pool.page_bytes[layers.start : layers.stop]) * blocks


async def _finish(wait: Wait) -> None:
    """A copy cannot be cancelled, so a task that is cancelled still waits for it."""
    copying = asyncio.get_running_loop().run_in_executor(None, wait)
    try:
        await asyncio.shield(copying)
    except asyncio.CancelledError:
        await copying
        raise
