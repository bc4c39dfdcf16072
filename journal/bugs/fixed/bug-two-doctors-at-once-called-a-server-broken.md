# Of two doctors at once, one called a sound server broken

Found as: an independent review, ops-10

## How it showed

15 of 30 runs of `doctor`, made in pairs, exited 1 with "another inspection took over".

## Cause

An endpoint watched one peer at a time.

## Fix

It watches 64. One more still displaces the earliest. Doctors on one host share an IP address, so they can still see each other's long messages.
Having the loser try again was considered, but on a slow link two doctors would keep displacing each other.

## Test

    cargo test -p lanebreak-lab --test operating another_hosts_inspection

## Cost

About 18 KB for each endpoint.
