# A push fails if its server comes back with the same folder behind fewer mounts

Kind: Restarts, failover and the rest

Users see: A server restarts during a push, and now reaches its folder without a bind mount, as on leaving a container. The push is refused for a volume that is "no longer mounted". Pushing again succeeds.

Found as: an independent review, trees-12

## Cause

This is the price of [noticing a missing volume](../fixed/bug-a-push-was-confirmed-under-a-bare-mount-point.md), which lost data. That only counts mounts, since their numbers and devices change at a reboot. No cure has been tried.

## Test

    cargo test -p lanebreak-transfer --test folders by_fewer_mounts
