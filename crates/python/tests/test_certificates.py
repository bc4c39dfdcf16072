"""Certificates as `openssl` writes them, through the package and the commands."""

import asyncio
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import kubernetes_validate
import pytest
import yaml
from conftest import BINARY, PEER, own_address
from support import run_python

import lanebreak
from lanebreak import errors

TRAINER, WORKER = "spiffe://example.org/trainer", "spiffe://example.org/worker"
ROOT = Path(__file__).parents[3]
NEW_KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"


class Authority:
    def __init__(self, folder):
        self.folder = folder
        self.run(f"openssl req -x509 {NEW_KEY} -subj /CN=root -keyout ca.key -out ca.crt")

    def run(self, script):
        subprocess.run(["sh", "-ec", script], cwd=self.folder, check=True, capture_output=True)

    def issue(self, identity):
        name, kind = Path(identity).name, "URI" if "://" in identity else "DNS"
        self.run(
            f"openssl req {NEW_KEY} -subj /CN={name} -addext subjectAltName={kind}:{identity} -keyout {name}.key |"
            f"openssl x509 -req -CA ca.crt -CAkey ca.key -copy_extensions copy -out {name}.crt"
        )
        names = {"certificate": f"{name}.crt", "private_key": f"{name}.key", "ca": "ca.crt"}
        return {setting: self.folder / name for setting, name in names.items()}


@pytest.fixture
def ca(tmp_path):
    return Authority(tmp_path)


def flags(files):
    return [f"--{setting.replace('_', '-')}={path}" for setting, path in files.items()]


def command(*words):
    done = subprocess.run([BINARY, *map(str, words)], capture_output=True, text=True, check=False)
    return done.returncode, done.stdout + done.stderr


def who(request):
    return f"{request.identity} {request.role}".encode()


def who_twice(request):
    yield from [who(request)] * 2


def test_a_handler_sees_the_identity_and_a_policy_names_it(ca):
    handlers = {"who": who, "twice": who_twice, "secret": who}
    with (
        lanebreak.Endpoint(
            "127.0.0.1:0", handlers, allow={WORKER: ["who", "twice"]}, **ca.issue(TRAINER)
        ) as server,
        lanebreak.Endpoint(**ca.issue(WORKER)) as client,
        lanebreak.Endpoint() as with_key,
    ):
        answer = f"{WORKER} None".encode()
        assert client.call(server.address, "who") == answer
        assert list(client.stream(server.address, "twice", server_identity=TRAINER)) == [answer] * 2
        with pytest.raises(errors.Forbidden):
            client.call(server.address, "secret")
        # The environment names a key file, which an endpoint with a certificate does not take.
        with pytest.raises(errors.KeyMismatch):
            with_key.call(server.address, "who")
        assert 'lanebreak_tls_handshakes_total{side="server",result="agreed"} 1\n' in server.metrics()


def test_each_kind_of_call_can_demand_its_servers_identity(ca):
    store = lanebreak.MemoryStore(1 << 20)
    with (
        lanebreak.Endpoint("127.0.0.1:0", {"who": who, "twice": who_twice}, **ca.issue(WORKER)) as server,
        lanebreak.Endpoint(**ca.issue("router")) as client,
    ):
        server.serve_memory(store)
        peer = server.address
        client.push(peer, "weights", b"w" * 100_000, server_identity=WORKER)
        assert client.pull(peer, "weights", server_identity=WORKER) == b"w" * 100_000
        for attempt in [
            lambda: client.call(peer, "who", server_identity=TRAINER),
            lambda: list(client.stream(peer, "twice", server_identity=TRAINER)),
            lambda: client.send(peer, "who", b"", server_identity=TRAINER),
            lambda: client.pull(peer, "weights", server_identity=TRAINER),
            lambda: client.push(peer, "other", b"", server_identity=TRAINER),
        ]:
            with pytest.raises(errors.Untrusted, match=f"is for {WORKER}, and not for {TRAINER}"):
                attempt()
        assert isinstance(client.step([(peer, "who", b"")], server_identity=TRAINER)[0], errors.Untrusted)
        with pytest.raises(errors.Untrusted, match="not for localhost"):
            client.pull(peer.replace("127.0.0.1", "localhost"), "weights")
        with pytest.raises(errors.SetupError, match="no wildcard"):
            client.call(peer, "who", server_identity="*")


def test_the_environment_gives_a_certificate_to_a_program_that_names_none(ca, start, monkeypatch):
    for setting, path in ca.issue(TRAINER).items():
        monkeypatch.setenv(f"LANEBREAK_{setting.upper()}", str(path))
    monkeypatch.delenv("LANEBREAK_KEY_FILE")
    server = start(sys.executable, PEER)

    async def ping():
        async with lanebreak.AsyncEndpoint(server_identity=TRAINER) as client:
            return await client.call(server.address, "lanebreak.ping", b"hello")

    assert asyncio.run(ping()) == b"hello"


def test_a_killed_server_costs_no_call_a_second_after_it_is_back(ca, start, tmp_path):
    server = start(BINARY, "serve", tmp_path, *flags(ca.issue(TRAINER)))
    with lanebreak.Endpoint(**ca.issue(WORKER)) as client:
        for _ in range(3):
            assert client.call(server.address, "lanebreak.ping", b"hello") == b"hello"
            server.kill()
            server.start()
            time.sleep(1)


def test_a_child_of_fork_does_not_keep_the_tcp_port(ca):
    files = ca.issue(TRAINER)
    server = lanebreak.Endpoint("127.76.2.1:0", **files)
    address, (waits, wakes) = server.address, os.pipe()
    if (child := os.fork()) == 0:
        os.read(waits, 1)
        os._exit(0)
    try:
        server.close()
        lanebreak.Endpoint(address, **files).close()
    finally:
        os.write(wakes, b".")
        os.waitpid(child, 0)


def test_a_bad_file_is_refused_by_name(ca):
    files = ca.issue(WORKER)
    with pytest.raises(errors.SetupError, match=f"private key file {files['ca']}: it has no"):
        lanebreak.Endpoint(**{**files, "private_key": files["ca"]})


def test_the_commands_check_the_name_and_never_serve_the_files(ca, start, tmp_path):
    server = start(BINARY, "serve", tmp_path, *flags(ca.issue(TRAINER)), f"--allow={WORKER}=*")
    worker = flags(ca.issue(WORKER))
    (tmp_path / "weights").write_bytes(b"w")
    assert command("cp", f"{server.address}/weights", tmp_path / "copy", *worker)[0] == 0
    assert command("cp", f"{server.address}/trainer.key", tmp_path / "stolen", *worker)[0] != 0
    assert not (tmp_path / "stolen").exists()

    code, said = command("doctor", "--gentle", server.address, *worker)
    assert code == 0 and f"We are {WORKER}, for 29 more days" in said and f"is {TRAINER}" in said, said
    code, said = command("doctor", server.address, *worker, f"--server-identity={WORKER}")
    assert code == 1 and f"and not for {WORKER}" in said, said
    code, said = command("doctor", server.address)
    assert code == 1 and "--certificate" in said, said

    with lanebreak.Endpoint("127.0.0.1:0", **ca.issue("elsewhere")) as other:
        assert command("ping", "-c1", other.address, *worker)[0] == 0
        for words in [["ping"], ["doctor"]]:
            code, said = command(*words, other.address.replace("127.0.0.1", "localhost"), *worker)
            assert code == 1 and "not for localhost" in said, said


def test_the_guide_works_as_written(tmp_path, monkeypatch):
    host = own_address().split(":")[0]
    page = re.sub(r"127\.0\.0\.1|0\.0\.0\.0", host, (ROOT / "docs/certificates.md").read_text())
    (script,), (program,) = (
        re.findall(rf"```{kind}\n(.*?)```", page, re.DOTALL) for kind in ["sh", "python"]
    )
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", f"{Path(BINARY).parent}:{os.environ['PATH']}")
    # The first line stops the server even if a command fails.
    subprocess.run(
        ["bash", "-euc", f"trap 'kill %1 2>&- || true; wait' EXIT\n{script}"], check=True, timeout=60
    )
    run_python(program)


MANIFESTS = list(yaml.safe_load_all((ROOT / "deploy/certificates.yaml").read_text()))
POD = yaml.safe_load((ROOT / "deploy/certificates.patch.yaml").read_text())["spec"]["template"]["spec"]


def issue_as_cert_manager(ca, name, secret):
    """Writes the Secret of one of the manifests' Certificates. Its `ca.crt` has only the issuing CA."""
    (spec,) = (it["spec"] for it in MANIFESTS if it["spec"].get("secretName") == name)
    names = [f"DNS:{it}" for it in spec.get("dnsNames", [])] + [f"URI:{it}" for it in spec.get("uris", [])]
    secret.mkdir(exist_ok=True)
    ca.run(
        f"openssl req {NEW_KEY} -subj /CN=it -addext 'subjectAltName={','.join(names)}' -keyout {secret}/tls.key |"
        f"openssl x509 -req -CA ca.crt -CAkey ca.key -copy_extensions copy -out {secret}/tls.crt; cp ca.crt {secret}"
    )


class Deployment:
    """The patch's container as a plain process, with a folder for each of its volumes."""

    def __init__(self, ca, start):
        self.ca, self.secret, self.bundle = ca, ca.folder / "secret", ca.folder / "bundle/ca.crt"
        (container,) = POD["containers"]
        (self.secret_name,) = (it["secret"]["secretName"] for it in POD["volumes"] if "secret" in it)
        issue_as_cert_manager(ca, self.secret_name, self.secret)
        self.bundle.parent.mkdir()
        self.bundle.write_text((ca.folder / "ca.crt").read_text())
        arguments = [
            it.replace("/etc/lanebreak/", f"{self.secret}/")
            for it in container["args"]
            if "0.0.0.0" not in it
        ]
        config_maps = [it["name"] for it in POD["volumes"] if "configMap" in it]
        for mount in (it for it in container.get("volumeMounts", []) if it["name"] in config_maps):
            arguments = [it.replace(mount["mountPath"], str(self.bundle.parent)) for it in arguments]
        self.address = start(BINARY, *arguments).address

    def files_of(self, client, ca=None):
        secret = self.ca.folder / client
        issue_as_cert_manager(ca or self.ca, f"lanebreak-{client}-tls", secret)
        return {"certificate": secret / "tls.crt", "private_key": secret / "tls.key", "ca": self.bundle}

    def cache_for(self, client, ca=None):
        return lanebreak.Cache([self.address], timeout=2, **self.files_of(client, ca))


def test_the_manifests_cache_keeps_its_rules(ca, start):
    (policy,) = (it for it in MANIFESTS if it["kind"] == "NetworkPolicy")
    assert kubernetes_validate.validate(policy, "1.33", strict=True) == "1.33"
    deployment = Deployment(ca, start)
    with deployment.cache_for("engine") as engine:
        assert engine.set(["page"], [b"value"]) == [True]
    with deployment.cache_for("router") as router:
        assert not router.clear()
        assert router.exists(["page"]) == [True]
    with deployment.cache_for("operator") as operator:
        assert operator.stats()
        assert operator.clear()


def test_the_manifests_cache_passes_for_each_name_by_which_kubernetes_finds_it(ca, start):
    deployment = Deployment(ca, start)
    domains = ["", ".default", ".default.svc", ".default.svc.cluster.local"]
    ping = ["ping", deployment.address, "--count=1", *flags(deployment.files_of("operator"))]
    for host in ["lanebreak-cache", "lanebreak-cache-3.lanebreak-cache"]:
        for domain in domains:
            # A call by that name makes the same demand.
            code, said = command(*ping, f"--server-identity={host}{domain}")
            assert code == 0, said
    assert command(*ping, "--server-identity=another.default")[0] != 0


def test_the_manifests_ca_can_be_replaced_while_a_client_has_the_old_ones_certificate(ca, start, tmp_path):
    (tmp_path / "new").mkdir()
    deployment, new = Deployment(ca, start), Authority(tmp_path / "new")
    with deployment.bundle.open("a") as bundle:
        bundle.write((new.folder / "ca.crt").read_text())
    issue_as_cert_manager(new, deployment.secret_name, deployment.secret)
    knows_only_the_new = {**deployment.files_of("router", new), "ca": new.folder / "ca.crt"}
    deadline = time.monotonic() + 30
    while command("ping", deployment.address, "--count=1", *flags(knows_only_the_new))[0] != 0:
        assert time.monotonic() < deadline, "the cache has not taken up its new certificate"
    with deployment.cache_for("engine") as engine:
        assert engine.set(["page"], [b"value"]) == [True]


def test_a_server_that_wakes_from_a_pause_runs_no_call_of_a_caller_that_was_shut_out_meanwhile(
    ca, start, tmp_path
):
    (tmp_path / "other").mkdir()
    other, files = Authority(tmp_path / "other"), ca.issue(TRAINER)
    own, both = files["ca"].read_text(), tmp_path / "both.crt"
    both.write_text(own + (other.folder / "ca.crt").read_text())
    server = start(BINARY, "cache", "--memory=64MiB", *flags({**files, "ca": both}))
    with lanebreak.Cache([server.address], timeout=2, **{**other.issue(WORKER), "ca": files["ca"]}) as cache:
        assert cache.set(["page"], [b"before"]) == [True]
        time.sleep(0.5)
        server.send_signal(signal.SIGSTOP)
        both.write_text(own)
        time.sleep(1.5)
        server.send_signal(signal.SIGCONT)
        assert cache.set(["page"], [b"after"]) == [False]
