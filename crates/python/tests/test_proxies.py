"""grpcio's asyncio server behind the real proxies. It takes any read that fails for the clean end of an upload."""

import asyncio
import subprocess
from contextlib import ExitStack, asynccontextmanager
from types import SimpleNamespace

import pytest
from conftest import BINARY, own_address

grpc = pytest.importorskip("grpc")

MESSAGE = b"m" * 300_000


@asynccontextmanager
async def proxied_server(*options):
    """Its handler reports each message that it reads, and then how its upload ended."""
    seen = asyncio.Queue()

    async def upload(messages, context):
        try:
            async for message in messages:
                seen.put_nowait("message" if message == MESSAGE else "a false message")
        except asyncio.CancelledError:
            seen.put_nowait("cut")
            raise
        seen.put_nowait("complete")
        return b""

    async def echo(message, context):
        return message

    server = grpc.aio.server(options=options)
    methods = {
        "Upload": grpc.stream_unary_rpc_method_handler(upload),
        "Echo": grpc.unary_unary_rpc_method_handler(echo),
    }
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("Test", methods)])
    upstream, outlet, inlet = own_address(), own_address(), own_address()
    server.add_insecure_port(upstream)
    await server.start()
    with ExitStack() as stack:

        def proxy(line):
            command = [BINARY, "proxy", *line.split(), "--no-key"]
            process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE))
            stack.callback(process.kill)
            assert b"listening" in process.stderr.readline()
            return process

        far = proxy(f"out --listen {outlet} --upstream {upstream}")
        near = proxy(f"in --listen {inlet} --peer {outlet}")
        try:
            async with grpc.aio.insecure_channel(inlet, [("grpc.enable_http_proxy", 0)]) as channel:
                calls = {
                    "upload": channel.stream_unary("/Test/Upload"),
                    "echo": channel.unary_unary("/Test/Echo"),
                }
                yield SimpleNamespace(seen=seen, near=near, far=far, **calls)
        finally:
            await server.stop(0)


async def ending(way, *options):
    async with asyncio.timeout(30), proxied_server(*options) as rig:
        if options:
            await rig.echo(b"")
        call = rig.upload(timeout=1 if way == "deadline" else None)
        await call.write(MESSAGE)
        assert await rig.seen.get() == "message"
        # By now the handler waits in its next read.
        await asyncio.sleep(0.1)
        if way == "finish":
            await call.done_writing()
        ways = {"cancel": call.cancel, "kill in": rig.near.kill, "kill out": rig.far.kill}
        ways.get(way, lambda: None)()
        return await rig.seen.get()


@pytest.mark.parametrize("way", ["cancel", "deadline", "kill in"])
def test_an_upload_that_is_cut_does_not_look_complete(way):
    assert asyncio.run(ending(way)) == "cut"


@pytest.mark.xfail(reason="bug-grpcio-took-a-cut-upload-for-a-whole-one", strict=True, raises=AssertionError)
def test_an_upload_that_the_death_of_proxy_out_cuts_does_not_look_complete():
    assert asyncio.run(ending("kill out")) == "cut"


@pytest.mark.parametrize(
    "options", [[], [("grpc.compression_enabled_algorithms_bitset", 1)]], ids=["usual", "plain"]
)
def test_an_upload_that_finishes_is_complete(options):
    assert asyncio.run(ending("finish", *options)) == "complete"
