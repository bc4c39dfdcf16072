"""Real grpcio servers behind the real proxies. No handler may take a cut upload for a whole one."""

import asyncio
import json
import subprocess
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import ExitStack, asynccontextmanager, closing, suppress
from signal import SIGCONT, SIGSTOP, SIGUSR1
from typing import Any

import grpc
import pytest
from conftest import BINARY, own_address
from grpc_server import Process

MESSAGE = b"m" * 300_000
# More than the server's window.
LONG_MESSAGE = b"m" * 9_000_000
UPLOAD = {"threads": "/Generic/iterate", "asyncio": "/Generic/async_iterate"}
NO_LIMIT = "max_receive_message_length=-1"
# HTTP/2's kind of frame.
HEADERS = 1
REFUSED = (grpc.StatusCode.FAILED_PRECONDITION, "not-executed")


class Rig:
    """Both proxies, which start before any server does."""

    channel: Any

    def __init__(self, stack: ExitStack, style: str, limits: str, flags: str) -> None:
        self.stack, self.style = stack, style
        self.upstream, self.outlet, self.inlet = own_address(), own_address(), own_address()
        self.far = self.proxy(f"out --listen {self.outlet} --upstream {self.upstream} {flags}", limits)
        self.start_inlet()

    def start_inlet(self) -> None:
        self.near = self.proxy(f"in --listen {self.inlet} --peer {self.outlet}", "")

    def proxy(self, line: str, limits: str) -> subprocess.Popen[bytes]:
        limit = ["sh", "-c", f'ulimit {limits} && exec "$@"', "sh"] if limits else []
        command = [*limit, BINARY, "proxy", *line.split(), "--no-key"]
        process = self.stack.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE))
        self.stack.callback(process.kill)
        assert process.stderr and b"listening" in process.stderr.readline()
        return process

    def start_server(self, interceptors: str = "guard", options: str = NO_LIMIT) -> None:
        self.server = Process(self.stack, self.style, self.upstream, interceptors, options)

    def kill_server(self) -> None:
        self.server.process.kill()
        self.server.process.wait()

    def upload(self, *requests: Any, **options: Any) -> Any:
        return self.channel.stream_unary(UPLOAD[self.style])(*requests, **options)

    async def begin_upload(self, **options: Any) -> Any:
        call = self.upload(**options)
        await call.write(MESSAGE)
        assert await self.server.seen() == "message"
        # By now the handler waits in its next read.
        await asyncio.sleep(0.1)
        return call

    async def verdict(self, *messages: bytes) -> tuple[grpc.StatusCode, str | None]:
        """The status and outcome of an upload. A blocking client reports them even in the middle of a write."""

        def call() -> tuple[grpc.StatusCode, str | None]:
            with grpc.insecure_channel(self.inlet, [("grpc.enable_http_proxy", 0)]) as channel:
                upload: Any = channel.stream_unary(UPLOAD[self.style])
                future = upload.future(iter(messages), timeout=20)
                return future.code(), dict(future.trailing_metadata()).get("lanebreak-outcome")

        return await asyncio.to_thread(call)

    def cut(self, call: Any, way: str) -> None:
        ways = {"cancel": call.cancel, "kill in": self.near.kill, "kill out": self.far.kill}
        ways.get(way, lambda: None)()
        if way == "kill out":
            self.far.wait()


@asynccontextmanager
async def proxies(style: str = "asyncio", limits: str = "", flags: str = "") -> AsyncIterator[Rig]:
    with ExitStack() as stack:
        rig = Rig(stack, style, limits, flags)
        async with asyncio.timeout(60):
            async with grpc.aio.insecure_channel(rig.inlet, [("grpc.enable_http_proxy", 0)]) as rig.channel:
                yield rig


def run(
    test: Callable[[Rig], Awaitable[None]],
    interceptors: str = "guard",
    options: str = NO_LIMIT,
    **of_rig: str,
) -> None:
    async def main() -> None:
        async with proxies(**of_rig) as rig:
            rig.start_server(interceptors, options)
            await test(rig)

    asyncio.run(main())


@pytest.mark.parametrize("style", UPLOAD)
@pytest.mark.parametrize("way", ["cancel", "deadline", "kill in", "kill out"])
def test_an_upload_that_is_cut_does_not_look_complete(way: str, style: str) -> None:
    async def test(rig: Rig) -> None:
        call = await rig.begin_upload(timeout=1 if way == "deadline" else None)
        rig.cut(call, way)
        assert await rig.server.seen() == "cut"

    run(test, style=style)


@pytest.mark.parametrize(
    "options",
    [
        "",
        "compression_enabled_algorithms_bitset=5",
        "compression_enabled_algorithms_bitset=1",
        "per_message_decompression=0",
    ],
)
def test_whatever_the_servers_compression_an_upload_ends_as_it_did_and_with_no_false_message(
    options: str,
) -> None:
    async def test(rig: Rig) -> None:
        await (await rig.begin_upload()).done_writing()
        assert await rig.server.seen() == "complete"
        (await rig.begin_upload()).cancel()
        assert await rig.server.seen() == "cut"

    run(test, options=options)


@pytest.mark.parametrize("style", UPLOAD)
@pytest.mark.parametrize("before", [0, 1])
def test_a_message_over_the_servers_limit_cuts_its_upload(before: int, style: str) -> None:
    async def test(rig: Rig) -> None:
        for _ in range(5):
            code, _outcome = await rig.verdict(*[MESSAGE] * before, b"m" * 5_000_000)
            assert (code, await rig.server.ending()) == (grpc.StatusCode.RESOURCE_EXHAUSTED, "cut")

    run(test, options="", style=style)


@pytest.mark.parametrize("style", UPLOAD)
def test_a_server_without_the_interceptor_is_given_no_streamed_request(style: str) -> None:
    async def test(rig: Rig) -> None:
        assert await rig.verdict(b"m", b"m") == REFUSED
        assert await rig.verdict(LONG_MESSAGE, b"m") == REFUSED
        silent, waiting = rig.upload(), rig.upload()
        await waiting.write(b"m")
        for call in [silent, waiting]:
            assert (await call.code(), (await call.trailing_metadata())["lanebreak-outcome"]) == REFUSED
            assert "lanebreak.grpc.Interceptor()" in await call.details()
        rig.kill_server()
        assert await rig.server.seen() == ""

    run(test, interceptors="", style=style)


@pytest.mark.parametrize("style", UPLOAD)
@pytest.mark.parametrize(
    "options", ["", "http2.true_binary=0", "http2.true_binary=0 http2.bdp_probe=0 http2.max_frame_size=16384"]
)
def test_a_server_without_the_interceptor_is_given_no_upload_however_short(options: str, style: str) -> None:
    async def test(rig: Rig) -> None:
        for messages in [], [b"m"], [b"m" * 5_000_000], [b"m", b"m"]:
            assert await rig.verdict(*messages) == REFUSED
        rig.kill_server()
        assert await rig.server.seen() == ""

    run(test, interceptors="", options=options, style=style)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="bug-a-vouched-for-c-core-takes-cut-uploads-for-whole"
)
def test_with_the_flag_and_no_interceptor_a_message_over_the_limit_cuts_its_upload() -> None:
    """grpcio stands in for C++ and Ruby, which have no interceptor."""

    async def test(rig: Rig) -> None:
        for _ in range(50):
            assert await rig.upload([b"m" * 5_000_000]).code() != grpc.StatusCode.OK
            if await rig.server.seen() == "complete":
                pytest.fail("the upload looked whole")

    run(test, interceptors="", options="", flags="--server-checks-uploads")


def test_the_proxy_says_once_what_to_add_to_its_server(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("LANEBREAK_LOG")

    async def test(rig: Rig) -> None:
        assert [await rig.verdict(b"m", b"m") for _ in range(3)] == [REFUSED] * 3
        rig.far.terminate()
        assert rig.far.stderr and rig.far.stderr.read().count(b"lanebreak.grpc.Interceptor()") == 1

    run(test, interceptors="")


@pytest.mark.parametrize("interceptors", ["", "denial", "guard"])
def test_unary_calls_of_any_length_pass_with_the_interceptor_or_the_flag(interceptors: str) -> None:
    async def test(rig: Rig) -> None:
        for length in [0, 100, 300_000, 40 << 20]:
            assert int(await rig.channel.unary_unary("/Generic/length")(bytes(length))) == length

    run(test, interceptors, flags="" if interceptors == "guard" else "--server-checks-uploads")


def test_the_flag_lets_requests_stream_to_a_server_without_the_interceptor() -> None:
    async def test(rig: Rig) -> None:
        await (await rig.begin_upload()).done_writing()
        assert await rig.server.seen() == "complete"

    run(test, interceptors="", flags="--server-checks-uploads")


def test_each_run_of_a_server_is_judged_for_itself_by_a_proxy_that_started_first() -> None:
    async def main() -> None:
        async with proxies() as rig:
            assert await rig.verdict(b"m", b"m") == (grpc.StatusCode.UNAVAILABLE, "not-executed")
            for interceptors in ["guard", "", "guard", ""]:
                rig.start_server(interceptors)
                verdicts = await asyncio.gather(*(rig.verdict(b"m", b"m") for _ in range(4)))
                assert set(verdicts) == {(grpc.StatusCode.OK, None) if interceptors else REFUSED}
                rig.kill_server()

    asyncio.run(main())


def test_of_two_servers_that_share_a_port_only_the_one_with_the_interceptor_is_given_uploads() -> None:
    async def test(rig: Rig) -> None:
        without = rig.server
        rig.start_server()
        # Each is open for long enough to need a connection of its own.
        calls = [rig.upload() for _ in range(40)]
        await asyncio.wait(
            [asyncio.ensure_future(call.code()) for call in calls], return_when="FIRST_COMPLETED"
        )
        await asyncio.sleep(0.5)
        for call in calls:
            await call.done_writing()
        assert {await call.code() for call in calls} == {grpc.StatusCode.OK, REFUSED[0]}
        without.process.kill()
        assert await without.seen() == ""

    run(test, interceptors="")


def test_an_upload_does_not_wait_for_a_server_that_denies_other_calls() -> None:
    async def test(rig: Rig) -> None:
        (await rig.begin_upload(timeout=1.9)).cancel()
        assert await rig.server.seen() == "cut"

    run(test, "guard denial")


def test_a_server_that_denies_the_probe_is_given_no_streamed_request() -> None:
    async def test(rig: Rig) -> None:
        assert await rig.verdict(b"m", b"m") == REFUSED

    run(test, "denial")


def test_the_handler_of_an_upload_is_told_of_no_more_time_than_it_has() -> None:
    async def test(rig: Rig) -> None:
        # grpcio rounds a timeout up.
        assert float(await rig.channel.stream_unary("/Generic/time_left")(timeout=20)) < 20.3

    run(test)


def test_messages_of_any_length_pass_a_proxy_that_may_write_no_file() -> None:
    async def test(rig: Rig) -> None:
        messages = [b"m", MESSAGE, b"m" * (16 << 20), b"m" * (17 << 20), b"m"]
        assert await rig.upload(messages) == b"done"
        assert [await rig.server.seen() for _ in range(6)] == ["message"] * 5 + ["complete"]

    run(test, limits="-f 0")


def test_no_cut_looks_complete_on_a_connection_that_calls_share() -> None:
    async def test(rig: Rig) -> None:
        *calls, last = [await rig.begin_upload() for _ in range(8)]
        for call in calls:
            call.cancel()
            assert await rig.server.seen() == "cut"
        await last.done_writing()
        assert await rig.server.seen() == "complete"

    # The proxy spares 128 descriptors, so it has one connection.
    run(test, limits="-n 129")


def test_an_upload_to_a_server_that_is_given_up_does_not_look_complete_when_it_wakes() -> None:
    async def test(rig: Rig) -> None:
        call = await rig.begin_upload()
        rig.server.process.send_signal(SIGSTOP)
        assert await call.code() == grpc.StatusCode.UNKNOWN
        await asyncio.sleep(0.3)
        rig.server.process.send_signal(SIGCONT)
        assert await rig.server.seen() == "cut"

    run(test)


@pytest.mark.parametrize("wakes", [True, False])
def test_an_upload_whose_deadline_passes_in_a_pause_of_the_proxy_does_not_look_complete(wakes: bool) -> None:
    async def test(rig: Rig) -> None:
        call = await rig.begin_upload(timeout=1)
        await asyncio.sleep(call.time_remaining() - 0.2)
        rig.far.send_signal(SIGSTOP)
        await asyncio.sleep(0.85)
        if wakes:
            rig.far.send_signal(SIGCONT)
        assert await rig.server.seen() == "cut"

    run(test)


def test_an_upload_whose_deadline_passes_in_a_long_pause_of_its_server_does_not_look_complete() -> None:
    async def test(rig: Rig) -> None:
        calls = [rig.upload(timeout=4) for _ in range(10)]
        for call in calls:
            await call.write(MESSAGE)
            await rig.server.seen()
        await asyncio.sleep(calls[0].time_remaining() - 0.5)
        rig.server.process.send_signal(SIGSTOP)
        await asyncio.sleep(calls[-1].time_remaining() + 1.4)
        rig.server.process.send_signal(SIGCONT)
        assert {await rig.server.seen() for _ in calls} == {"cut"}

    run(test)


@pytest.mark.parametrize("way", ["cancel", "cancel in a drain", "kill out"])
def test_an_upload_that_is_cut_in_a_message_to_a_paused_server_does_not_look_complete(way: str) -> None:
    async def test(rig: Rig) -> None:
        call = await rig.begin_upload()
        rig.server.process.send_signal(SIGSTOP)
        if way.endswith("drain"):
            rig.far.terminate()
        writing = asyncio.gather(call.write(LONG_MESSAGE), return_exceptions=True)
        await asyncio.sleep(0.3)
        rig.cut(call, way.removesuffix(" in a drain"))
        await asyncio.sleep(0.4)
        rig.server.process.send_signal(SIGCONT)
        assert await rig.server.ending() == "cut"
        await writing

    run(test)


@pytest.mark.parametrize("way", ["cancel", "kill out"])
def test_an_upload_whose_handler_begins_to_read_just_as_it_is_cut_in_a_message_does_not_look_complete(
    way: str,
) -> None:
    async def test(rig: Rig) -> None:
        calls = [await rig.begin_upload(metadata=[("waits", "")]) for _ in range(10)]
        writing = asyncio.gather(*(call.write(LONG_MESSAGE) for call in calls), return_exceptions=True)
        await asyncio.sleep(0.3)
        rig.server.process.send_signal(SIGUSR1)
        for call in calls:
            rig.cut(call, way)
        assert {await rig.server.ending() for _ in calls} == {"cut"}
        await writing

    run(test)


@pytest.mark.parametrize("ways", [["cancel"], ["kill out"], ["cancel", "kill out"]], ids=" and ".join)
def test_a_finished_upload_that_is_cut_before_a_paused_server_has_read_it_does_not_look_complete(
    ways: list[str],
) -> None:
    uploads, tail = 8, 20

    async def test(rig: Rig) -> None:
        calls = [await rig.begin_upload() for _ in range(uploads)]
        for call in calls * 100:
            await call.write(b"m")
            await rig.server.seen()
        await asyncio.sleep(0.05)
        rig.server.process.send_signal(SIGSTOP)
        await asyncio.sleep(0.05)
        for call in calls * tail:
            await call.write(b"m")
        for call in calls:
            await call.done_writing()
        await asyncio.sleep(0.1)
        for way in ways:
            for call in calls:
                rig.cut(call, way)
            await asyncio.sleep(0.3)
        rig.server.process.send_signal(SIGCONT)
        seen: list[str] = []
        while seen.count("cut") + seen.count("complete") < uploads:
            seen.append(await rig.server.seen())
        assert len(seen) - uploads >= tail * seen.count("complete")

    run(test)


def test_the_inlet_follows_a_service_and_leaves_an_outlet_that_drains(tmp_path: Any) -> None:
    async def test(rig: Rig) -> None:
        outlets, members, rig.inlet = [own_address(), own_address()], tmp_path / "members", own_address()
        old, _ = [rig.proxy(f"out --listen {outlet} --upstream {rig.upstream}", "") for outlet in outlets]
        members.write_text(outlets[0])
        rig.proxy(f"in --listen {rig.inlet} --peer file:{members}", "")
        async with grpc.aio.insecure_channel(rig.inlet, [("grpc.enable_http_proxy", 0)]) as rig.channel:
            # This keeps the old outlet in its drain.
            unfinished = await rig.begin_upload()
            members.write_text("\n".join(outlets))
            old.terminate()
            for _ in range(20):
                assert await rig.verdict(MESSAGE) == (grpc.StatusCode.OK, None)
            assert old.poll() is None
            await unfinished.done_writing()
            assert await unfinished.code() == grpc.StatusCode.OK

    run(test)


@pytest.mark.parametrize("style", UPLOAD)
@pytest.mark.parametrize("options", ["", "max_connection_age_ms=1000 max_connection_age_grace_ms=1000"])
def test_a_call_that_its_server_ends_with_the_connection_invites_no_retry(options: str, style: str) -> None:
    async def test(rig: Rig) -> None:
        call = await rig.begin_upload()
        if not options:
            rig.server.process.terminate()
        assert await call.code() == grpc.StatusCode.UNKNOWN
        assert (await call.trailing_metadata())["lanebreak-outcome"] == "unknown"

    run(test, options=options, style=style)


def retrying(target: str, backoff: str = "0.1s", more: Sequence[tuple[str, int]] = ()) -> Any:
    policy = dict(maxAttempts=5, initialBackoff=backoff, maxBackoff="10s", backoffMultiplier=2)
    method = {"name": [{}], "retryPolicy": policy | {"retryableStatusCodes": ["UNAVAILABLE"]}}
    options = [("grpc.enable_http_proxy", 0), ("grpc.service_config", json.dumps({"methodConfig": [method]}))]
    return grpc.aio.insecure_channel(target, [*options, *more])


async def ends_with_no_second_run(rig: Rig, call: Any) -> None:
    await call.done_writing()
    if await call.code() == grpc.StatusCode.OK:
        assert [await rig.server.seen(), await rig.server.seen()] == ["message", "complete"]
        pytest.fail("the handler ran again")
    assert await call.code() == grpc.StatusCode.UNKNOWN
    assert (await call.trailing_metadata())["lanebreak-outcome"] == "unknown"


REPEATS = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="bug-a-retry-policy-repeats-calls-when-proxy-in-dies"
)


@pytest.mark.parametrize("heir", ["at the same address", pytest.param("elsewhere", marks=REPEATS)])
def test_a_retry_policy_does_not_run_a_handler_again_when_the_inlet_dies(heir: str) -> None:
    async def test(rig: Rig) -> None:
        first, rig.inlet = rig.inlet, own_address() if heir == "elsewhere" else rig.inlet
        async with retrying(f"ipv4:{first},{rig.inlet}") as rig.channel:
            call = rig.upload(wait_for_ready=True)
            await call.write(b"m")
            assert await rig.server.seen() == "message"
            rig.near.kill()
            rig.near.wait()
            assert await rig.server.seen() == "cut"
            rig.start_inlet()
            await ends_with_no_second_run(rig, call)

    run(test)


@REPEATS
def test_a_retry_policy_does_not_run_a_handler_again_when_a_keepalive_gives_a_paused_inlet_up() -> None:
    keepalive = [
        (f"grpc.{name}_ms", 2000) for name in ["keepalive_time", "keepalive_timeout", "http2.ping_timeout"]
    ]

    async def test(rig: Rig) -> None:
        async with retrying(rig.inlet, more=keepalive) as rig.channel:
            call = rig.upload(wait_for_ready=True)
            await call.write(b"m")
            assert await rig.server.seen() == "message"
            rig.near.send_signal(SIGSTOP)
            await rig.channel.wait_for_state_change(grpc.ChannelConnectivity.READY)
            assert await rig.server.seen() == "cut"
            rig.near.send_signal(SIGCONT)
            await ends_with_no_second_run(rig, call)

    run(test)


def test_a_retry_policy_outlasts_an_orderly_restart_of_the_inlet() -> None:
    async def test(rig: Rig) -> None:
        assert await rig.verdict(b"m") == (grpc.StatusCode.OK, None)
        rig.near.terminate()
        rig.near.wait()
        async with retrying(rig.inlet, "1s") as channel:
            call = channel.unary_unary("/Generic/length")(b"m")
            while channel.get_state() != grpc.ChannelConnectivity.TRANSIENT_FAILURE:
                await asyncio.sleep(0.01)
            rig.start_inlet()
            assert await call == b"1"

    run(test)


FORBIDDEN = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="bug-the-proxies-fail-odd-calls-that-grpcio-carries"
)


@pytest.mark.parametrize(
    ("method", "header", "trailer"),
    [
        pytest.param("/Generic/trail", "upgrade", b"plain 1", marks=FORBIDDEN),
        pytest.param("/Generic/trail", "plain", b"upgrade 1", marks=FORBIDDEN),
        ("/Generic/trail", "plain", b"long-bin 900000"),
    ],
)
def test_an_odd_call_ends_as_it_does_without_the_proxies(method: str, header: str, trailer: bytes) -> None:
    options = [("grpc.enable_http_proxy", 0), ("grpc.max_metadata_size", 4 << 20)]

    async def code(address: str) -> grpc.StatusCode:
        async with grpc.aio.insecure_channel(address, options) as channel:
            return await channel.unary_unary(method)(trailer, metadata=[(header, "1")]).code()

    async def test(rig: Rig) -> None:
        direct, proxied = await code(rig.upstream), await code(rig.inlet)
        assert proxied != grpc.StatusCode.UNAVAILABLE
        if proxied != direct:
            pytest.fail(f"{direct} became {proxied}")

    run(test, style="threads")


def test_a_long_trailer_arrives_whole_or_fails_its_call() -> None:
    options = [("grpc.enable_http_proxy", 0), ("grpc.max_metadata_size", 8 << 20)]

    async def test(rig: Rig) -> None:
        async with grpc.aio.insecure_channel(rig.inlet, options) as rig.channel:
            for length in [1_100_000, 1_250_000, 2_000_000, 3_500_000, 1_040_000]:
                call = rig.channel.unary_unary("/Generic/trail")(b"long %d" % length)
                expected = (grpc.StatusCode.OK, length) if length < 1 << 20 else (grpc.StatusCode.UNKNOWN, 0)
                assert (await call.code(), len((await call.trailing_metadata()).get("long", ""))) == expected

    run(test, style="threads")


def test_idle_calls_do_not_each_keep_their_server_busy() -> None:
    calls, settings, ack = 1_000, b"\0\0\0\4\0\0\0\0\0", b"\0\0\0\4\1\0\0\0\0"
    probes: list[float] = []
    opened = asyncio.Semaphore(0)

    async def idle(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(EOFError, OSError):
            writer.write(settings)
            await reader.readexactly(24)
            while head := await reader.readexactly(9):
                await reader.readexactly(int.from_bytes(head[:3]))
                if head[3:] == settings[3:]:
                    probes.append(time.monotonic())
                    writer.write(ack)
                elif head[3] == HEADERS:
                    opened.release()

    async def main() -> None:
        async with proxies(flags="--server-checks-uploads") as rig:
            host, port = rig.upstream.split(":")
            rig.stack.enter_context(closing(await asyncio.start_server(idle, host, port)))
            uploads = [rig.upload() for _ in range(calls)]
            for _ in uploads:
                await opened.acquire()
            began = time.monotonic()
            await asyncio.sleep(4)
            each = sum(at > began for at in probes) / calls
            assert each <= 4 * (time.monotonic() - began)
            if each > 1:
                pytest.fail(f"each call was probed {each} times")

    asyncio.run(main())
