"""grpcio's asyncio server behind the real proxies. It takes any read that fails for the clean end of an upload."""

import asyncio
import os
import re
import subprocess
import sys
from contextlib import ExitStack, asynccontextmanager, closing, suppress
from pathlib import Path
from signal import SIGCONT, SIGHUP, SIGINT, SIGKILL, SIGSTOP, SIGTERM, SIGUSR1

import confine
import pytest
from conftest import BINARY, own_address

grpc = pytest.importorskip("grpc")

MESSAGE = b"m" * 300_000
# More than the server's window.
LONG_MESSAGE = b"m" * 9_000_000
ENCODINGS = {"all": 0b111, "gzip": 0b101, "none": 0b001}
SHORT_FILES = ["sh", "-c", 'ulimit -f 1024 && exec "$@"', "sh"]
NO_FILES = ["sh", "-c", 'ulimit -f 0 && exec "$@"', "sh"]
RST_STREAM = 3
RESET_AND_PING = rb"\0\0\x04\x03\0.{8}\0\0\x08\x06\0"


async def serve(address, encodings, others):
    """In a process of its own. Its handler reports each message that it reads, and then how its upload ended."""

    def report(event):
        # Later, when the handler has begun its next read.
        asyncio.get_running_loop().call_soon(lambda: print(event, flush=True))

    may_read = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(SIGUSR1, may_read.set)

    async def upload(messages, context):
        try:
            async for message in messages:
                report("message" if message in (MESSAGE, LONG_MESSAGE) else "a false message")
                if "waits" in dict(context.invocation_metadata()):
                    await may_read.wait()
        except asyncio.CancelledError:
            report("cut")
            raise
        report("complete")
        return b""

    async def time_left(messages, context):
        return str(context.time_remaining()).encode()

    async def deny(message, context):
        await context.abort(grpc.StatusCode.UNAUTHENTICATED)

    class Denial(grpc.GenericRpcHandler):
        """What gRPC's example of an authenticating interceptor gives a call without a token."""

        def service(self, details):
            return grpc.unary_unary_rpc_method_handler(deny) if others == "denied" else None

    options = {
        "compression_enabled_algorithms_bitset": ENCODINGS.get(encodings, ENCODINGS["all"]),
        "per_message_decompression": encodings != "unread",
        "max_receive_message_length": -1,
    }
    server = grpc.aio.server(options=[(f"grpc.{name}", value) for name, value in options.items()])
    methods = {
        "Upload": grpc.stream_unary_rpc_method_handler(upload),
        "TimeLeft": grpc.stream_unary_rpc_method_handler(time_left),
    }
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("Test", methods), Denial()])
    server.add_insecure_port(address)
    await server.start()
    report("listening")
    await server.wait_for_termination()


def catches(process, signal):
    mask = Path(f"/proc/{process}/status").read_text().partition("SigCgt:")[2].split()[0]
    return int(mask, 16) >> (signal - 1) & 1


def forbidding(call, action):
    if call not in confine.NUMBERS:
        pytest.skip("it needs this machine's numbers of system calls")
    return [sys.executable, confine.__file__, call, action]


class Rig:
    def __init__(self, stack, descriptors=None, sandbox=(), flags="", zeros=0):
        self.stack, self.upstream, outlet, self.inlet = stack, own_address(), own_address(), own_address()
        upstream = self.upstream.replace(":", ":" + "0" * zeros)
        self.far = self.proxy(f"out --listen {outlet} --upstream {upstream} {flags}", descriptors, sandbox)
        self.near = self.proxy(f"in --listen {self.inlet} --peer {outlet}")

    def spawn(self, *command, **pipes):
        process = self.stack.enter_context(subprocess.Popen(command, **pipes))
        self.stack.callback(process.kill)
        return process

    def proxy(self, line, descriptors=None, sandbox=()):
        limit = ["sh", "-c", f'ulimit -n {descriptors} && exec "$@"', "sh"] if descriptors else []
        process = self.spawn(
            *limit, *sandbox, BINARY, "proxy", *line.split(), "--no-key", stderr=subprocess.PIPE
        )
        assert b"listening" in process.stderr.readline()
        return process

    def standby(self):
        """The number of the only process that `proxy out` has started."""

        def parent(status):
            with suppress(OSError):
                return int(status.read_bytes().rpartition(b")")[2].split()[1])

        processes = (Path("/proc", name, "stat") for name in os.listdir("/proc") if name.isdigit())
        (child,) = (int(status.parent.name) for status in processes if parent(status) == self.far.pid)
        return child

    async def kill_standby(self):
        standby = self.standby()
        os.kill(standby, SIGKILL)
        status = Path(f"/proc/{standby}/status")
        with suppress(FileNotFoundError, ProcessLookupError):
            while not ("(zombie)" in (text := status.read_text()) and "Threads:\t1\n" in text):
                await asyncio.sleep(0.01)

    async def start_server(self, encodings, others="unknown", address=None):
        command = [sys.executable, __file__, address or self.upstream, encodings, others]
        self.server = self.spawn(*command, stdout=subprocess.PIPE)
        assert await self.seen() == "listening"

    async def seen(self):
        return (await asyncio.to_thread(self.server.stdout.readline)).decode().strip()

    async def begin_upload(self, timeout=None, metadata=None):
        call = self.channel.stream_unary("/Test/Upload")(timeout=timeout, metadata=metadata)
        await call.write(MESSAGE)
        assert await self.seen() == "message"
        # By now the handler waits in its next read.
        await asyncio.sleep(0.1)
        return call


@asynccontextmanager
async def proxied_server(*options, **of_proxy_out):
    with ExitStack() as stack:
        rig = Rig(stack, **of_proxy_out)
        async with asyncio.timeout(30):
            await rig.start_server(*options)
            async with grpc.aio.insecure_channel(rig.inlet, [("grpc.enable_http_proxy", 0)]) as rig.channel:
                yield rig


async def ending(way, encodings="all", **of_proxy_out):
    async with proxied_server(encodings, **of_proxy_out) as rig:
        call = await rig.begin_upload(timeout=1 if way == "deadline" else None)
        if way == "finish":
            await call.done_writing()
        ways = {"cancel": call.cancel, "kill in": rig.near.kill, "kill out": rig.far.kill}
        ways.get(way, lambda: None)()
        return await rig.seen()


@pytest.mark.xfail(
    grpc.__version__.startswith("1.49."), reason="bug-grpcio-took-a-cut-upload-for-a-whole-one"
)
@pytest.mark.parametrize("way", ["cancel", "deadline", "kill in"])
def test_an_upload_that_is_cut_does_not_look_complete(way):
    assert asyncio.run(ending(way)) == "cut"


def test_an_upload_that_the_death_of_proxy_out_cuts_does_not_look_complete():
    assert asyncio.run(ending("kill out")) == "cut"


@pytest.mark.xfail(reason="bug-grpcio-took-a-cut-upload-for-a-whole-one", strict=True, raises=AssertionError)
def test_an_upload_that_the_death_of_proxy_out_and_its_standby_cuts_does_not_look_complete():
    async def run():
        async with proxied_server("all") as rig:
            _call = await rig.begin_upload()
            # So that it starts no other.
            rig.far.send_signal(SIGSTOP)
            os.waitpid(rig.far.pid, os.WUNTRACED)
            await rig.kill_standby()
            rig.far.kill()
            return await rig.seen()

    assert asyncio.run(run()) == "cut"


@pytest.mark.xfail(reason="bug-grpcio-took-a-cut-upload-for-a-whole-one", strict=True, raises=AssertionError)
def test_an_upload_that_the_death_of_a_proxy_with_no_standby_cuts_does_not_look_complete():
    assert asyncio.run(ending("kill out", flags="--no-standby")) == "cut"


def test_an_upload_whose_standby_dies_gets_another():
    def has_upload(rig):
        with suppress(ValueError, OSError):
            child = Path(f"/proc/{rig.standby()}")
            # Until it runs its command it has the proxy's descriptors.
            is_standby = b"\0standby\0" in (child / "cmdline").read_bytes()
            return is_standby and any("memfd" in os.readlink(file) for file in (child / "fd").iterdir())

    async def run():
        async with proxied_server("all") as rig:
            _call = await rig.begin_upload()
            await rig.kill_standby()
            while not has_upload(rig):
                await asyncio.sleep(0.01)
            rig.far.kill()
            return await rig.seen()

    assert asyncio.run(run()) == "cut"


def test_an_upload_for_whose_standby_there_are_no_descriptors_is_not_executed():
    async def run():
        # The proxy spares 128. An upload takes five, with its connection.
        async with proxied_server("all", descriptors=128 + 7) as rig:
            _call = await rig.begin_upload()
            second = rig.channel.stream_unary("/Test/Upload")(timeout=5)
            return await second.code(), (await second.trailing_metadata())["lanebreak-outcome"]

    assert asyncio.run(run()) == (grpc.StatusCode.UNAVAILABLE, "not-executed")


def test_a_refused_upload_is_told_what_to_do_however_long_the_address_of_its_server_is():
    async def run():
        async with proxied_server("all", descriptors=128 + 2, zeros=100) as rig:
            return await rig.channel.stream_unary("/Test/Upload")(timeout=5).details()

    assert asyncio.run(run()).endswith("raise its `ulimit -n`")


@pytest.mark.parametrize(
    ("call", "action", "advice"),
    [("execve", "refuse", "exec"), ("execve", "kill", "exec"), ("splice", "refuse", "splice")],
)
def test_an_upload_for_whose_standby_a_sandbox_forbids_something_is_not_executed(call, action, advice):
    async def run():
        async with proxied_server("all", sandbox=forbidding(call, action)) as rig:
            for _ in range(2):
                upload = rig.channel.stream_unary("/Test/Upload")(timeout=10)
                assert await upload.code() == grpc.StatusCode.UNAVAILABLE
                assert (await upload.trailing_metadata())["lanebreak-outcome"] == "not-executed"
                assert advice in (details := await upload.details()) and "--no-standby" in details

    asyncio.run(run())


@pytest.mark.parametrize("call", ["execve", "splice"])
def test_with_no_standby_uploads_pass_in_a_sandbox_and_the_proxy_still_cuts_them(call):
    async def run():
        async with proxied_server("all", sandbox=forbidding(call, "kill"), flags="--no-standby") as rig:
            await (await rig.begin_upload()).done_writing()
            assert await rig.seen() == "complete"
            (await rig.begin_upload()).cancel()
            assert await rig.seen() == "cut"

    asyncio.run(run())


def test_an_upload_that_the_death_of_a_proxy_without_proc_cuts_does_not_look_complete():
    sandbox = ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs none /proc && exec "$@"', "sh"]
    if subprocess.run([*sandbox, "true"], capture_output=True, check=False).returncode:
        pytest.skip("it needs a namespace for mounts")

    async def run():
        async with proxied_server("all", sandbox=sandbox) as rig:
            _call = await rig.begin_upload()
            rig.far.kill()
            return await rig.seen()

    assert asyncio.run(run()) == "cut"


def test_the_signals_that_a_whole_service_is_sent_do_not_end_the_standby():
    async def run():
        async with proxied_server("all") as rig:
            _call = await rig.begin_upload()
            standby = rig.standby()
            # The last that it sets up.
            while not catches(standby, SIGTERM):
                await asyncio.sleep(0.01)
            for signal in [SIGHUP, SIGINT, SIGTERM]:
                os.kill(standby, signal)
            rig.far.kill()
            return await rig.seen()

    assert asyncio.run(run()) == "cut"


def test_the_death_of_the_standby_ends_no_upload_and_the_next_has_another():
    async def run():
        async with proxied_server("all") as rig:
            call = await rig.begin_upload()
            await rig.kill_standby()
            await call.write(MESSAGE)
            await call.done_writing()
            assert [await rig.seen(), await rig.seen()] == ["message", "complete"]
            call = await rig.begin_upload()
            rig.far.kill()
            assert await rig.seen() == "cut"

    asyncio.run(run())


def test_an_upload_to_a_server_without_compression_that_is_cut_does_not_look_complete():
    assert asyncio.run(ending("cancel", "none")) == "cut"


@pytest.mark.parametrize("encodings", ENCODINGS)
def test_an_upload_that_finishes_is_complete(encodings):
    assert asyncio.run(ending("finish", encodings)) == "complete"


def test_each_run_of_a_server_gets_uploads_in_an_encoding_that_it_has():
    async def run():
        async with proxied_server("none") as rig:
            await (await rig.begin_upload()).done_writing()
            for encodings in ["all", "gzip"]:
                rig.server.kill()
                rig.server.wait()
                await rig.start_server(encodings)
                (await rig.begin_upload()).cancel()
                assert await rig.seen() == "cut"

    asyncio.run(run())


def test_an_upload_to_a_server_that_is_given_up_does_not_look_complete_when_it_wakes():
    async def run():
        async with proxied_server("all") as rig:
            call = await rig.begin_upload()
            rig.server.send_signal(SIGSTOP)
            assert await call.code() == grpc.StatusCode.UNKNOWN
            await asyncio.sleep(0.3)
            rig.server.send_signal(SIGCONT)
            assert await rig.seen() == "cut"

    asyncio.run(run())


def test_an_upload_whose_deadline_passes_in_a_pause_does_not_look_complete():
    async def run():
        async with proxied_server("all") as rig:
            call = await rig.begin_upload(timeout=1)
            await asyncio.sleep(call.time_remaining() - 0.2)
            rig.far.send_signal(SIGSTOP)
            await asyncio.sleep(0.85)
            rig.far.send_signal(SIGCONT)
            assert await rig.seen() == "cut"

    asyncio.run(run())


def test_an_upload_whose_deadline_passes_in_a_long_pause_does_not_look_complete():
    async def run():
        async with proxied_server("all") as rig:
            call = await rig.begin_upload(timeout=3)
            rig.far.send_signal(SIGSTOP)
            await call.code()
            return await rig.seen()

    assert asyncio.run(run()) == "cut"


async def time_left(timeout):
    async with proxied_server("all") as rig:
        return float(await rig.channel.stream_unary("/Test/TimeLeft")(timeout=timeout))


def test_the_handler_of_an_upload_is_told_of_little_more_time_than_it_has():
    # grpcio rounds a timeout up.
    assert asyncio.run(time_left(20)) < 21.5


@pytest.mark.xfail(reason="bug-grpcio-took-a-cut-upload-for-a-whole-one")
def test_the_handler_of_an_upload_is_told_of_no_more_time_than_it_has():
    assert asyncio.run(time_left(20)) < 20.3


@pytest.mark.xfail(reason="bug-grpcio-took-a-cut-upload-for-a-whole-one")
def test_an_upload_whose_deadline_passes_in_a_long_pause_of_its_server_does_not_look_complete():
    """A server that wakes with both its timer and a cut waiting takes either first, by chance."""

    async def run():
        async with proxied_server("all") as rig:
            calls = [rig.channel.stream_unary("/Test/Upload")(timeout=0.7) for _ in range(10)]
            for call in calls:
                await call.write(MESSAGE)
                await rig.seen()
            await asyncio.sleep(0.1)
            rig.server.send_signal(SIGSTOP)
            await asyncio.sleep(calls[-1].time_remaining() + 1.4)
            rig.server.send_signal(SIGCONT)
            return [await rig.seen() for _ in calls]

    assert set(asyncio.run(run())) == {"cut"}


async def kill_in_a_message(rig):
    call = await rig.begin_upload()
    rig.server.send_signal(SIGSTOP)
    await call.write(LONG_MESSAGE)
    await asyncio.sleep(0.3)
    rig.far.kill()
    rig.far.wait()
    rig.server.send_signal(SIGCONT)
    while (seen := await rig.seen()) == "message":
        pass
    return seen


def test_an_upload_that_the_death_of_proxy_out_cuts_in_a_message_does_not_look_complete():
    async def run():
        async with proxied_server("all") as rig:
            return await kill_in_a_message(rig)

    assert asyncio.run(run()) == "cut"


@pytest.mark.xfail(reason="bug-grpcio-took-a-cut-upload-for-a-whole-one")
def test_an_upload_that_the_death_of_proxy_out_cuts_in_a_message_with_no_copy_does_not_look_complete():
    """A limit on the size of files leaves the standby no copy."""

    async def run():
        async with proxied_server("all", sandbox=SHORT_FILES) as rig:
            return await kill_in_a_message(rig)

    assert asyncio.run(run()) == "cut"


def test_messages_of_up_to_16_mib_pass_though_the_standby_can_get_no_copy():
    async def run():
        async with proxied_server("all", sandbox=NO_FILES) as rig:
            messages = [b"m", b"m", MESSAGE, bytes(16 << 20), b"m"]
            return await rig.channel.stream_unary("/Test/Upload")(messages).code()

    assert asyncio.run(run()) == grpc.StatusCode.OK


def test_a_longer_message_of_which_the_standby_gets_no_copy_ends_its_upload_unless_there_is_no_standby():
    async def run(flags):
        async with proxied_server("all", sandbox=SHORT_FILES, flags=flags) as rig:
            call = rig.channel.stream_unary("/Test/Upload")()
            await call.write(MESSAGE)
            assert await rig.seen() == "message"
            await call.write(bytes(17 << 20))
            # The client's library has a status of its own for a write to a call that has ended.
            if flags:
                await call.done_writing()
            while (seen := await rig.seen()).endswith("message"):
                pass
            return seen, await call.code(), "--no-standby" in await call.details()

    assert asyncio.run(run("")) == ("cut", grpc.StatusCode.UNKNOWN, True)
    assert asyncio.run(run("--no-standby")) == ("complete", grpc.StatusCode.OK, False)


@pytest.mark.xfail(reason="bug-grpcio-took-a-cut-upload-for-a-whole-one")
@pytest.mark.parametrize("way", ["cancel", "kill out"])
def test_an_upload_whose_handler_begins_to_read_just_as_it_is_cut_in_a_message_does_not_look_complete(way):
    """A relay before the server holds up the first reset, in either direction, while the handler begins to read."""

    async def run():
        address, is_armed, relays = own_address(), False, []

        async def pass_frames(reader, writer):
            with suppress(EOFError, OSError):
                while head := await reader.readexactly(9):
                    frame = head + await reader.readexactly(int.from_bytes(head[:3]))
                    if head[3] == RST_STREAM and is_armed:
                        rig.server.send_signal(SIGUSR1)
                        await asyncio.sleep(0.2)
                    writer.write(frame)
            writer.close()
            with suppress(OSError):
                await writer.wait_closed()

        async def relay(from_proxy, to_proxy):
            relays.append(asyncio.current_task())
            from_server, to_server = await asyncio.open_connection(*address.split(":"))
            to_server.write(await from_proxy.readexactly(24))
            await asyncio.gather(pass_frames(from_proxy, to_server), pass_frames(from_server, to_proxy))

        async with proxied_server("all", "unknown", address) as rig:
            with closing(await asyncio.start_server(relay, *rig.upstream.split(":"))):
                call, is_armed = await rig.begin_upload(metadata=[("waits", "")]), True
                await call.write(LONG_MESSAGE)
                await asyncio.sleep(0.3)
                {"cancel": call.cancel, "kill out": rig.far.kill}[way]()
                while (seen := await rig.seen()) == "message":
                    pass
        await asyncio.wait(relays, timeout=10)
        return seen

    assert asyncio.run(run()) == "cut"


@asynccontextmanager
async def recorded_server(**of_proxy_out):
    """A relay before the server adds to `rig.passed` each read of what `proxy out` sends."""
    address, relays = own_address(), []

    async def pass_bytes(reader, writer, record):
        with suppress(OSError):
            while data := await reader.read(1 << 16):
                record.append(data)
                writer.write(data)
        writer.close()
        with suppress(OSError):
            await writer.wait_closed()

    async def relay(from_proxy, to_proxy):
        relays.append(asyncio.current_task())
        from_server, to_server = await asyncio.open_connection(*address.split(":"))
        await asyncio.gather(
            pass_bytes(from_proxy, to_server, rig.passed), pass_bytes(from_server, to_proxy, [])
        )

    async with proxied_server("all", "unknown", address, **of_proxy_out) as rig:
        rig.passed = []
        with closing(await asyncio.start_server(relay, *rig.upstream.split(":"))):
            yield rig
    await asyncio.wait(relays, timeout=10)


@pytest.mark.parametrize("way", ["cancel", "kill out"])
def test_an_upload_that_is_cut_at_the_end_of_one_of_its_servers_buffers_does_not_look_complete(way):
    """The server's first buffer ends after 8 KiB of the connection, and that would be within the reset."""
    buffer_bytes, heads_bytes, cut_bytes = 8192, 9 + 5, 9 + 21 + 13

    async def run():
        async with recorded_server() as rig:
            call = rig.channel.stream_unary("/Test/Upload")()
            await call.write(b"m")
            await rig.seen()
            # The reset would end two bytes into the next buffer, or eleven after a probe.
            await call.write(bytes(buffer_bytes + 2 - cut_bytes - heads_bytes - sum(map(len, rig.passed))))
            await rig.seen()
            {"cancel": call.cancel, "kill out": rig.far.kill}[way]()
            return await rig.seen()

    assert asyncio.run(run()) == "cut"


@pytest.mark.parametrize("way", ["cancel", "kill out"])
def test_a_ping_comes_with_a_cut_and_nobody_is_warned_of_its_answer(way, monkeypatch):
    """Without it a busy handler's read can overtake the reset, though only once in a thousand tries."""
    monkeypatch.delenv("LANEBREAK_LOG")

    async def run():
        async with recorded_server() as rig:
            call = await rig.begin_upload()
            {"cancel": call.cancel, "kill out": rig.far.kill}[way]()
            assert await rig.seen() == "cut"
            assert re.search(RESET_AND_PING, b"".join(rig.passed), re.DOTALL)
            rig.far.terminate()
            assert b"PING" not in await asyncio.to_thread(rig.far.stderr.read)

    asyncio.run(run())


def test_a_ping_comes_with_the_reset_of_a_finished_upload_whose_handler_has_more_to_read():
    async def attempt(rig):
        call = await rig.begin_upload(metadata=[("waits", "")])
        await call.write(b"m")
        rig.passed.clear()
        await call.done_writing()
        while not re.search(rb"\0\0\0\0\x01\0\0\0", b"".join(rig.passed)):
            await asyncio.sleep(0.01)
        call.cancel()
        assert await rig.seen() == "cut"
        return re.search(RESET_AND_PING, b"".join(rig.passed), re.DOTALL)

    async def run():
        async with recorded_server() as rig:
            return all([await attempt(rig) for _ in range(3)])

    assert asyncio.run(run())


@pytest.mark.xfail(reason="bug-grpcio-took-a-cut-upload-for-a-whole-one", strict=True)
def test_a_ping_comes_with_each_cut_on_a_connection_that_calls_share():
    async def run():
        # The proxy spares 128, so it has one connection.
        async with recorded_server(descriptors=128 + 1, flags="--no-standby") as rig:
            for call in [await rig.begin_upload() for _ in range(2)]:
                call.cancel()
                await rig.seen()
            return re.findall(RESET_AND_PING, b"".join(rig.passed), re.DOTALL)

    assert len(asyncio.run(run())) == 2


@pytest.mark.xfail(reason="bug-grpcio-took-a-cut-upload-for-a-whole-one")
def test_a_server_that_does_not_decompress_gives_its_handler_no_false_message():
    """Before 1.85 it is the same with all compression off."""
    assert asyncio.run(ending("cancel", "unread")) == "cut"


@pytest.mark.parametrize("encodings", ["all", "gzip"])
def test_an_upload_does_not_wait_for_a_server_that_denies_other_calls(encodings):
    async def run():
        async with proxied_server(encodings, "denied") as rig:
            call = await rig.begin_upload(timeout=1.9)
            call.cancel()
            assert await rig.seen() == "cut"

    asyncio.run(run())


@pytest.mark.parametrize("drains", [False, True])
def test_an_upload_that_is_cut_in_a_message_to_a_paused_server_does_not_look_complete(drains):
    async def run():
        async with proxied_server("all") as rig:
            call = await rig.begin_upload()
            rig.server.send_signal(SIGSTOP)
            if drains:
                rig.far.terminate()
            await call.write(LONG_MESSAGE)
            await asyncio.sleep(0.3)
            call.cancel()
            await asyncio.sleep(0.4)
            rig.server.send_signal(SIGCONT)
            while (seen := await rig.seen()) == "message":
                pass
            assert seen == "cut"

    asyncio.run(run())


@pytest.mark.parametrize("ways", [["cancel"], ["kill out"], ["cancel", "kill out"]], ids=" and ".join)
def test_a_finished_upload_that_is_cut_before_a_paused_server_has_read_it_does_not_look_complete(ways):
    uploads, tail = 8, 20

    async def run():
        async with proxied_server("all") as rig:
            calls = [await rig.begin_upload() for _ in range(uploads)]
            for call in calls * 100:
                await call.write(b"m")
                await rig.seen()
            await asyncio.sleep(0.05)
            rig.server.send_signal(SIGSTOP)
            await asyncio.sleep(0.05)
            for call in calls * tail:
                await call.write(b"m")
            for call in calls:
                await call.done_writing()
            await asyncio.sleep(0.1)
            if "cancel" in ways:
                for call in calls:
                    call.cancel()
                await asyncio.sleep(0.3)
            if "kill out" in ways:
                rig.far.kill()
                rig.far.wait()
            rig.server.send_signal(SIGCONT)
            seen = []
            while seen.count("cut") + seen.count("complete") < uploads:
                seen.append(await rig.seen())
            return seen

    seen = asyncio.run(run())
    assert len(seen) - uploads >= tail * seen.count("complete")


if __name__ == "__main__":
    asyncio.run(serve(*sys.argv[1:]))
