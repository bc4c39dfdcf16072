# A host's name kept the role of a service that had been scaled to zero

Found as: an independent review, threads-4. [The fix of second-3](bug-a-departed-member-is-shown-the-first-key-by-another-name.md) had made it

## How it showed

A member was also called by its host's name. Its service was scaled to zero, and the host ran a server with only the first key. Calls by that name ended `KeyMismatch` for good.

## Cause

A name that the member had was never doubted, and the claims of a service that lists nobody never lapse.

## Fix

Its role is only presumed too. The member's names are forgotten when a server there rejects the key, or has started over a minute after the member was last known to be there.
One that starts sooner, has the name and accepts the key is just what a restart looks like, and keeps the role.

## Test

`a_new_server_is_shown_the_first_key_by_a_name_that_the_member_had` in `crates/lanebreak/tests/services/former_members.rs`, and the second in `roles/claims_tests.rs`.

## Cost

Whoever sees a hello can forge its reject. If that beats the welcome of a former member which also holds the caller's first key, its unlisted names are shown that key.

## Since then

This fix and its tests have been replaced: [such a name is now refused](bug-a-new-server-passes-for-a-former-members-restart.md), which [reopens a part of this bug](../open/bug-a-service-that-lists-nobody-blocks-its-hosts-names.md).
