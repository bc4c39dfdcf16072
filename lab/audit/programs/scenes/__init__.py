"""The scenes, by name, worst harm first. Each is a function that is given a `Stage`."""

from scenes import caches, cases, exchanges, folders, operating, pools, quarters, services, storage, upkeep

SCENES = {
    scene.__name__: scene
    for scene in (
        *(
            storage.copies,
            storage.folder,
            storage.tampering,
            storage.syncs,
            storage.sources,
            storage.blocked,
            storage.outages,
            storage.forks,
            storage.movers,
        ),
        *(folders.checkpoints, folders.trees, upkeep.chores, upkeep.writebacks, upkeep.blackouts),
        *(caches.caches, caches.epochs, caches.witnesses, caches.histories, caches.connector),
        *(
            exchanges.proxies,
            exchanges.uploads,
            exchanges.generators,
            exchanges.slow,
            exchanges.pages,
            exchanges.narrow,
        ),
        *(operating.keys, operating.roles, operating.watching),
        *(services.services, quarters.quarters, pools.pools, pools.resolvers, cases.cases),
    )
}
