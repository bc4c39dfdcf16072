//! Services.

use std::ffi::c_char;
use std::mem::MaybeUninit;

use lanebreak::{CallError, Failure, Refusal, Service};
use lanebreak_completion::{Loans, Operation};
use tokio::task::JoinSet;

use crate::arguments::{array, lb_bytes, required, text};
use crate::calls::{Results, lb_result};
use crate::endpoint::{Event, Owner, lb_endpoint};
use crate::error::{guard, invalid, lb_error, setup};
use crate::threads::open_aside;

/// A set of servers that are called as one.
pub struct lb_service {
    pub service: Service,
    pub owner: Owner,
}

/// Makes a service of `members`: "dns:HOST:PORT", "srv:NAME", "file:PATH", or each "HOST:PORT" with commas between them.
/// It blocks while names are looked up, for at most two seconds.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_service_open(
    members: *const c_char,
    service: Option<&mut MaybeUninit<Option<Box<lb_service>>>>,
) -> Option<Box<lb_error>> {
    guard(|| {
        let place = required(service, "service")?.write(None);
        // SAFETY: the caller's pointer is null or valid.
        let (members, owner) = (unsafe { text(members, "members") }?, Owner::this_process());
        *place = Some(open_aside(|| Ok(lb_service { service: members.parse().map_err(setup)?, owner }))?);
        Ok(())
    })
}

/// Replaces the members of a service that was made from a list. Only the keys of those that come or go move.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_service_set_members(
    service: Option<&lb_service>,
    members: *const *const c_char,
    count: usize,
) -> Option<Box<lb_error>> {
    guard(|| {
        let lb_service { service, owner } = required(service, "service")?;
        owner.check()?;
        // SAFETY: the caller's pointers are null or valid.
        let members = unsafe { (*array(members, count, "members")?).iter().map(|&it| text(it, "a member")) };
        service.set_members(members.collect::<Result<Vec<_>, _>>()?).map_err(setup)
    })
}

/// Completes with `token` once a service's members differ from `known`, which may be at once. The response in `result` then has
/// them, with commas between them. To follow a service, begin with no bytes and then pass each response on: no change is missed,
/// though several may come as one. The result has an error only after lb_cancel or lb_close.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_service_watch(
    service: Option<&lb_service>,
    endpoint: Option<&lb_endpoint>,
    known: lb_bytes,
    result: *mut lb_result,
    token: u64,
) -> Option<Box<lb_error>> {
    guard(|| {
        let (lb_service { service, owner }, this) =
            (required(service, "service")?, lb_endpoint::checked(endpoint)?);
        owner.check()?;
        // SAFETY: the caller's pointer is null or valid.
        let (known, result) = (unsafe { known.slice("known") }?.to_vec(), array(result, 1, "result")?);
        // As a task of the runtime, it ends when the endpoint closes.
        let (mut changes, mut task) = (service.changes(), JoinSet::new());
        let changed = async move {
            loop {
                let members = changes.next().await.join(",");
                if members.as_bytes() != known {
                    return members;
                }
            }
        };
        task.spawn_on(changed, &this.runtime.handle()?);
        // SAFETY: the caller lends the result until the operation completes, by when its work has been dropped.
        let mut result = unsafe { Results::new(result) };
        let work = async move {
            if let Some(Ok(members)) = task.join_next().await {
                result.push(lb_result::of(members.into(), None));
            }
            Event::Done
        };
        this.queue.submit(token, Operation::new(Loans::default(), work));
        Ok(())
    })
}

/// Tells a service that the member at `address`, a result's peer, is draining. It is for a protocol whose servers say so in a
/// response. Calls avoid that member for a tenth of a second, and then until it answers a ping.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_service_report_draining(
    service: Option<&lb_service>,
    endpoint: Option<&lb_endpoint>,
    address: *const c_char,
) -> Option<Box<lb_error>> {
    guard(|| {
        let (lb_service { service, owner }, this) =
            (required(service, "service")?, lb_endpoint::checked(endpoint)?);
        owner.check()?;
        // SAFETY: the caller's pointer is null or valid.
        let address = unsafe { text(address, "address") }?.parse().map_err(invalid)?;
        service
            .any()
            .avoid(&this.endpoint, &CallError::new(Some(address), Failure::NotExecuted(Refusal::Draining)));
        Ok(())
    })
}

/// Frees a service. Calls that are under way go on. NULL is ignored.
#[unsafe(no_mangle)]
pub extern "C" fn lb_service_free(service: Option<Box<lb_service>>) {
    if let Some(service) = service {
        service.owner.free(service);
    }
}
