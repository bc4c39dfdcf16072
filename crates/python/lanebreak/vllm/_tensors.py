"""vLLM's tensors as pages of bytes, and copies between those on a GPU and pinned host buffers."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import torch

from ._layout import page_geometry
from ._pools import READ_BYTES, READS_IN_FLIGHT, Layer, Wait


def as_layers(tensors: Mapping[str, Any], blocks: int, layout_name: str) -> list[Layer]:
    """The same memory. Layers that share their KV count once."""
    layers = {}
    for name, tensor in tensors.items():
        page_bytes, stride = page_geometry(name, tensor, blocks, layout_name)
        items = ((blocks - 1) * stride + 1) * page_bytes // tensor.element_size()
        layers[tensor.data_ptr()] = Layer(
            tensor.as_strided([items], [1]).view(torch.uint8), page_bytes, stride
        )
    return list(layers.values())


class Cuda:
    """Pages are gathered into one buffer on the GPU and cross the bus in one copy; received pages go the other way.

    All of it is on one stream, apart from the model's, so the buffer on the GPU is used by one read at a time.
    """

    def __init__(self, layers: Sequence[Layer]) -> None:
        self.page_bytes: Sequence[int] = [layer.page_bytes for layer in layers]
        self._pages = [_as_rows(layer) for layer in layers]
        device, capacity = self._pages[0].device, max(READ_BYTES, *self.page_bytes)
        # Ahead of the model's kernels, which are far longer.
        self._stream = torch.cuda.Stream(device, priority=-1)
        self._packed = torch.empty(capacity, dtype=torch.uint8, device=device)
        self._pinned = torch.empty(READS_IN_FLIGHT, capacity, dtype=torch.uint8, pin_memory=True)
        self.buffers: Sequence[memoryview] = [memoryview(row.numpy()) for row in self._pinned]
        self.follow_the_model()

    def follow_the_model(self) -> None:
        """Later copies wait for what the calling thread has launched, such as the zeroing of new blocks."""
        self._stream.wait_stream(torch.cuda.current_stream(self._stream.device))

    def gather(self, layers: range, blocks: Sequence[int], buffer: int) -> Wait:
        self._select_device()
        with torch.inference_mode(), torch.cuda.stream(self._stream):
            index = self._index(blocks)
            for pages, packed in self._packing(layers, len(blocks)):
                torch.index_select(pages, 0, index, out=packed)
            length = self._length(layers, blocks)
            self._pinned[buffer, :length].copy_(self._packed[:length], non_blocking=True)
            return self._finished()

    def scatter(self, buffer: int, layers: range, blocks: Sequence[int]) -> Wait:
        self._select_device()
        with torch.inference_mode(), torch.cuda.stream(self._stream):
            index, length = self._index(blocks), self._length(layers, blocks)
            self._packed[:length].copy_(self._pinned[buffer, :length], non_blocking=True)
            for pages, packed in self._packing(layers, len(blocks)):
                pages.index_copy_(0, index, packed)
            return self._finished()

    def _packing(self, layers: range, blocks: int) -> Iterator[tuple[Any, Any]]:
        """Each layer's pages, and where `blocks` of them lie in the buffer on the GPU."""
        start = 0
        for layer in layers:
            pages, end = self._pages[layer], start + blocks * self.page_bytes[layer]
            yield pages, self._packed[start:end].view(pages.dtype).view(blocks, -1)
            start = end

    def _length(self, layers: range, blocks: Sequence[int]) -> int:
        return sum(self.page_bytes[layers.start : layers.stop]) * len(blocks)

    def _index(self, blocks: Sequence[int]) -> Any:
        pinned = torch.tensor(blocks, dtype=torch.int64, device="cpu", pin_memory=True)
        return pinned.to(self._stream.device, non_blocking=True)

    def _finished(self) -> Wait:
        event = torch.cuda.Event(blocking=True)
        event.record(self._stream)

        def wait() -> None:
            self._select_device()
            event.synchronize()

        return wait

    def _select_device(self) -> None:
        """A thread starts on the first GPU, where its first use of CUDA would take memory that vLLM has counted on."""
        torch.cuda.set_device(self._stream.device)


def _as_rows(layer: Layer) -> Any:
    """A row for each block. The kernels move an element at a time, so the elements are wide."""
    memory: Any = layer.memory
    return memory.view(torch.int64).view(-1, layer.page_bytes // 8)[:: layer.stride]
