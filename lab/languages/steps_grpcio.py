"""The steps of bench_grpc.py, by grpcio's asyncio interface. Its messages are plain bytes."""

import asyncio
import random
import sys
import time

import grpc

CALLS, KEYS = 36, 100_000


def value_of(key: int) -> bytes:
    return bytes([key % 256]) * (100 + key * 7919 % 1900)


async def serve(address: str) -> None:
    async def look_up(key: bytes, _: object) -> bytes:
        return value_of(int(key))

    server, methods = grpc.aio.server(), {"Unary": grpc.unary_unary_rpc_method_handler(look_up)}
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("testbed.Cases", methods)])
    server.add_insecure_port(address)
    await server.start()
    print("ready", flush=True)
    await server.wait_for_termination()


async def drive(addresses: list[str]) -> None:
    channels = [grpc.aio.insecure_channel(it, [("grpc.enable_http_proxy", 0)]) for it in addresses]
    stubs = [channel.unary_unary("/testbed.Cases/Unary") for channel in channels]

    async def look_up(key: int) -> None:
        assert await stubs[key % len(stubs)](b"%d" % key) == value_of(key)

    async def steps(end: float) -> list[int]:
        took = []
        while (began := time.monotonic()) < end:
            await asyncio.gather(*(look_up(int(KEYS ** random.random())) for _ in range(CALLS)))
            took.append(int((time.monotonic() - began) * 1e6))
        return took

    print("ready", flush=True)
    for line in sys.stdin:
        width, milliseconds = map(int, line.split())
        end = time.monotonic() + milliseconds / 1e3
        lanes = await asyncio.gather(*(steps(end) for _ in range(width)))
        print(*(each for lane in lanes for each in lane), flush=True)


if __name__ == "__main__":
    asyncio.run(serve(sys.argv[3]) if sys.argv[2] == "serve" else drive(sys.argv[3:]))
