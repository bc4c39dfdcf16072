# leases-on-sources
