# A name stuck to a server of another version

Found as: an independent review, names-15 and design-15

## How it showed

A name's first address had a server of the previous release, and its second a present one. Every call ended `VersionMismatch`.

## Cause

Names, services, backups and the cache each had a list of the refusals that mean "gone". That of names lacked this one.

## Fix

`Refusal::shows_peer_away` is the one list.

## Test

`a_name_moves_on_from_a_server_of_another_version`, in `crates/lanebreak/tests/services/lookups.rs`, fails without the fix.

## Cost

None known.
