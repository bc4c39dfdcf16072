# A service that lists nobody blocks its hosts' other names

Found as: the cost of [refusing names whose role is unknown](../fixed/bug-a-new-server-passes-for-a-former-members-restart.md)

Kind: Restarts, failover and the rest

Users see: A service has a role, and its DNS name or file now lists no member. A call by another host name that resolves to one of its last members' addresses then ends *not executed*, even if a new server has that address. Give that name a role, or drop the service.

## Cause

A source that lists nobody may only be broken, so the service keeps its last members and calls them in its role (P164). The first key must not be shown to such a member (P183), and the caller does not know whether the server there still is one.

## Options

bcfcbf23 guessed, by the server's age and by a REJECT that anybody on the path can forge. A limit of one minute showed the first key to members that still ran.

The service could let go of a member that its source does not list and that has not answered in its role for a minute. It would have to probe while nobody calls it, and P164 would need that exception. This was not built.

That rule would also trade the refusal for a hole. A member that is cut off for a minute, and so unlisted by its health checks, would be shown the first key when it returned.
To count the minute from the service's last call needs no probes, but does the same to every live member of an idle service whose source is broken.

## Test

`a_service_that_was_scaled_to_zero_frees_its_hosts_names`, in `crates/lanebreak/src/lanes/roles/claims_tests.rs`, is an expected failure.

    cargo nextest run -p lanebreak --lib scaled_to_zero
