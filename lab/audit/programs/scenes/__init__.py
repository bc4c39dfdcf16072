"""The scenes, by name, worst harm first. Each is a function that is given a `Stage`."""

from scenes import caches, exchanges, operating, storage

SCENES = {
    scene.__name__: scene
    for scene in (
        *(
            storage.copies,
            storage.folder,
            storage.tampering,
            storage.syncs,
            storage.blocked,
            storage.forks,
            storage.movers,
        ),
        *(caches.caches, caches.connector),
        *(exchanges.proxies, exchanges.generators, exchanges.slow, exchanges.pages, exchanges.narrow),
        operating.keys,
    )
}
