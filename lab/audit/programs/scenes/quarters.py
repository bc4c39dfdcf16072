"""A service of sixteen members, of which four restart at once. It was written from `docs/services.md` alone."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from record import note
from stage import LONG_SECONDS, PORT

KEYS = [f"user:{nth}" for nth in range(200)] + ["", "cl\u00e9-\u9375"]


def publish(members):
    """Lists the members, and records each key's owner by the published rule."""
    # Scenes are listed and judged without the packages that play them.
    from xxhash import xxh3_64_intdigest as xxh3

    def rank(key, name):
        high, low = divmod(xxh3(name.encode()), 1 << 32)
        return ((high % 524_286 + 1) * (xxh3(key.encode()) % 524_287) + low) % 524_287, name

    note("roster", owners={key: min(rank(key, it.name) for it in members)[1] for key in KEYS})
    Path("members.new").write_text("\n".join(it.name for it in members))
    Path("members.new").rename("members")


def at_once(act, nodes):
    with ThreadPoolExecutor(len(nodes)) as pool:
        list(pool.map(act, nodes))


def quarters(stage):
    """Sixteen members restart four at a time, also amid loss. Four move to new addresses, four crash, and single ones die or are cut off."""

    def start():
        host = stage.host()
        address = f"{host.ip}:{PORT}"
        return stage.python(address, host, "quarters.member", is_server=True, address=address)

    def restart_all():
        order = stage.rng.sample(members, 16)
        for first in range(0, 16, 4):
            gap = stage.rng.uniform(0, 0.5)
            at_once(lambda it, gap=gap: stage.drain(it, gap), order[first : first + 4])
            time.sleep(stage.rng.uniform(0, 1))

    def restart_amid_loss():
        with stage.network.dropping("ether type ip numgen random mod 100 < 1"):
            restart_all()

    def retire(node):
        with stage.fault("drain", node):
            node.stop(signal.SIGTERM)
        stage.nodes.remove(node)

    def replace_four():
        leaving, members[12:] = members[12:], spares
        publish(members)
        at_once(retire, leaving)

    members, spares = [start() for _ in range(16)], [start() for _ in range(4)]
    lasting = members[:12]
    publish(members)
    # The last caller rests for so long that most of its calls begin with a handshake.
    for nth, rest in enumerate([0.04, 0.04, 2]):
        names = [it.name for it in lasting]
        stage.python(f"caller{nth}", stage.host(), "quarters.caller", all_keys=KEYS, lasting=names, rest=rest)
    stage.inflict(
        *[(restart_all,), (restart_amid_loss,), (replace_four,)],
        (at_once, stage.kill, stage.rng.sample(lasting, 4)),
        (stage.kill, stage.rng.choice(lasting), LONG_SECONDS),
        (stage.cut, stage.rng.choice(lasting)),
        calm=(2, 2.5),
    )
    stage.finish()
