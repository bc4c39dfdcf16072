"""Which rules judge which promise of `docs/promise-list.md`, and in which scenes. README.md says which are judged only in part."""

COPIES = "copies folder tampering syncs narrow"
PYTHON_TRANSFERS = "forks movers"

TABLE = [
    ("P1", "exchange.order pages.whole", "slow pages"),
    ("P2", "exchange.timeout process.hang process.lives", "slow pages"),
    ("P3", "exchange.once exchange.outcome", "slow"),
    ("P5", "exchange.moves object.needless", "narrow"),
    ("P13", "exchange.start", "slow generators"),
    ("P22", "exchange.needless pages.needless", "slow pages"),
    ("P32", "process.drains process.lives", "copies folder caches proxies"),
    ("P44", "check.mismatch", "keys"),
    ("P49", "exchange.needless", "narrow"),
    ("P51", "exchange.moves exchange.needless", "narrow"),
    ("P56", "object.whole object.untouched check.bystander", COPIES),
    ("P57", "object.saved check.bystander", COPIES),
    ("P58", "object.durable", "syncs"),
    ("P59", "object.whole", COPIES),
    ("P60", "object.fence", "folder forks"),
    ("P61 P63 P64", "object.needless process.lives", f"{COPIES} blocked"),
    ("P62", "object.resumes", "tampering"),
    ("P65", "object.silence object.stalled process.hang", f"{COPIES} blocked"),
    ("P66", "check.confined", "tampering"),
    ("P67", "check.still", PYTHON_TRANSFERS),
    ("P68 P103", "cache.whole", "caches"),
    ("P69", "cache.saved", "caches"),
    ("P70", "check.buffers cache.whole", "caches"),
    ("P71", "cache.needless", "caches"),
    ("P72", "cache.ends process.hang", "caches epochs"),
    ("P73", "cache.restart", "caches"),
    ("P74", "check.placement", "caches"),
    ("P75", "check.eviction", "caches"),
    ("P77 P85 P86", "exchange.once exchange.outcome", "proxies"),
    ("P78 P86", "exchange.order", "proxies"),
    ("P79 P86", "exchange.complete exchange.upload", "proxies"),
    ("P80 P86", "exchange.timeout", "proxies"),
    ("P81 P86", "exchange.needless", "proxies"),
    ("P82 P86", "exchange.silence exchange.dropped process.hang", "proxies"),
    ("P83 P86", "check.metadata exchange.dropped", "proxies"),
    ("P84", "exchange.apart", "proxies"),
    ("P85 P86", "exchange.reason", "proxies"),
    ("P86", "process.drains process.lives", "proxies"),
    ("P90", "exchange.dropped", "generators"),
    ("P91", "exchange.start exchange.outcome", "slow"),
    (
        "P93",
        "exchange.once exchange.outcome exchange.order exchange.complete exchange.upload exchange.timeout",
        "generators narrow",
    ),
    (
        "P93",
        "exchange.silence exchange.dropped exchange.needless exchange.moves exchange.apart",
        "generators narrow",
    ),
    ("P93", "exchange.reason process.hang process.lives process.drains", "generators narrow"),
    (
        "P94",
        "object.whole object.untouched object.saved object.fence object.silence object.needless",
        PYTHON_TRANSFERS,
    ),
    ("P94", "check.still process.hang process.lives", PYTHON_TRANSFERS),
    ("P96", "check.fork", "forks"),
    ("P97 P98", "kv.right process.lives", "connector"),
    ("P99", "check.blocks", "connector"),
    ("P100", "kv.silence process.hang", "connector"),
    ("P101", "kv.needless kv.released", "connector"),
    ("P113", "check.expelled", "keys"),
    ("P118", "process.memory", "copies"),
    ("P120", "process.memory", "caches"),
    ("P121", "object.needless", "keys"),
    ("P122", "check.followed", "keys"),
    ("P124", "object.needless check.doctor", "keys"),
    ("P128", "check.doctor", "keys"),
    ("P134", "object.owed", "blocked"),
    ("P137", "object.reason", "blocked"),
    ("P146", "check.private", "sources"),
    ("P147", "check.writer object.whole", "sources"),
    ("P148", "object.owed object.whole object.saved", "outages"),
    ("P152", "exchange.upload exchange.order exchange.once exchange.outcome", "uploads"),
    ("P152", "exchange.upload", "proxies"),
    ("P153", "check.unguarded exchange.outcome", "uploads"),
    ("P160", "service.once service.ends", "services"),
    ("P161 P163", "service.needless", "services"),
    ("P162", "service.placement", "services"),
    ("P164", "check.members", "watching"),
    ("P165", "check.slow", "watching"),
    ("P180 P183", "role.seen", "roles"),
    ("P181", "role.forbidden", "roles"),
    ("P182", "role.expelled role.needless", "roles"),
    ("P184", "check.ready", "watching"),
    ("P185", "folder.right folder.whole check.durable check.refusal", "checkpoints trees"),
    ("P185", "folder.needless", "trees"),
    ("P186", "folder.needless check.shared process.hang process.lives", "checkpoints"),
    ("P187", "check.confined", "trees"),
    ("P230", "check.wakings", "watching"),
    ("P231", "check.polling", "watching"),
    ("P270", "cache.whole cache.saved", "epochs"),
]


def _by_promise():
    pairs = {}
    for promises, rules, scenes in TABLE:
        for promise in promises.split():
            pairs.setdefault(promise, []).extend(
                (rule, scene) for rule in rules.split() for scene in scenes.split()
            )
    return dict(sorted(pairs.items(), key=lambda it: int(it[0][1:])))


JUDGED_BY = _by_promise()
