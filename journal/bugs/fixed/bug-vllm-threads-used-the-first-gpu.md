# The threads of every rank used the first GPU

Found as: reading the code

## How it showed

It was read, and a stand-in for PyTorch then showed the worker's threads using CUDA with no device selected. Each rank would so take memory on GPU 0, after vLLM has filled that.

## Cause

CUDA's current device belongs to a thread, and vLLM selects it only on its own.

## Fix

`Cuda` selects its device before each copy, and before each wait for one.

## Test

`test_every_thread_selects_the_gpu_of_its_rank_before_it_uses_cuda` in `crates/python/tests/test_vllm_connector.py`: `scripts/test-python -k selects_the_gpu`. It has not run on two GPUs.

## Cost

Two more calls of PyTorch for each read. Not measured.

## Review

An independent review saw the test fail without the fix, and read each use of CUDA: all are on vLLM's own thread or follow `_select_device`. It ran nothing on a GPU.
