# A departed member is shown the first key if it is called by another name

Found as: an independent review, second-3

Kind: Security holes

Users see: A member of a service with a role is called by a name that the service does not list, such as its pod's. Once it has left, or while the service's source lists nobody, those calls use the caller's first key. 44806875 kept the role.

## Cause

Such a name gets its role only from its address (`roles/claims.rs`). That address may have passed to another service's server, and the table does not know which process is there.

## What was tried

Keeping the role showed one service's key to another's server (pools-4). Never giving it showed the first key to live members (tenants-5). Tying a claim to the member's `incarnation` should cure both, and was not built.

## Test

    cargo test -p lanebreak --test services another_name_of_a_member
