# A departed member was shown the first key if it was called by another name

Found as: an independent review, second-3. The fixes of pools-4 and tenants-5 had made it

## How it showed

A service had the role `kv`, and its member was also called by its pod's name. Once the member had left, or while the source listed nobody, those calls ran as `admin`, the caller's first key (P183).

## Cause

Such a name got its role only from its address, and only while that was listed, since the address may pass to another service's server.

## Fix

A claim (`roles/claims.rs`) remembers the names by which its member has accepted the key. Those keep the role across a restart, [within limits](bug-a-hosts-name-kept-the-role-of-a-service-that-had-gone.md).
Any other name is *presumed* to lead to the member. It goes on with the first key, within the same call, if the server rejects the role's key or has started since the member was last known to be there.

| Design | Fault |
|---|---|
| Always keep the role | Calls to the address's next server fail, for good if the service was scaled to zero (pools-4) |
| Never give it | Live members are shown the first key (tenants-5) |
| Tie the claim to the `incarnation` that the service has met. Not built | A pod that is not ready has often just restarted. And a server that lacks the key sends no welcome, so it has no incarnation to compare |

## Test

`crates/lanebreak/tests/services/former_members.rs`, and `another_name_of_a_member_that_has_just_left_keeps_its_role`.

## Cost

One more handshake for the first call by name to the address's next server.

By a name that was never called, a member that has restarted since it left looks just like a stranger, and is shown the first key. So is any former member whose reject somebody on the path has forged.

## Since then

This fix and its tests have been replaced: [such a name is now refused](bug-a-new-server-passes-for-a-former-members-restart.md).
