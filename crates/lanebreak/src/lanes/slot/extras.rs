//! What only some calls have: a name, a role, a service's copy, a backup, a buffer, or a waiter of their own within a step.

use std::any::Any;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use lanebreak_proto::{Buffer, Doubt, Failure, Refusal, RoleId, Time, Timing};

use super::{Ending, Record, Slot, Waiter};
use crate::CallError;
use crate::lanes::express::Checker;
use crate::lanes::roles::AMBIGUOUS_ROLE;
use crate::lanes::slow_steps::timeline::Detours;

/// A name, which moves to another address when calls fail.
pub(crate) trait Failover: Send + Sync {
    fn report(&self, peer: SocketAddr, failure: &Failure);
}

/// A service's copy of a call, with which it can try another member.
pub(crate) trait Retry: Send {
    fn on_refusal(self: Box<Self>, refusal: Refusal, ending: Ending);

    /// Takes the end of a try that may have run.
    fn on_doubt(self: Box<Self>, doubt: Doubt, ending: Ending);

    fn on_backups_answer(&self);
}

/// The owner of a caller's buffer.
pub(crate) trait Lender: Send + Sync {
    /// The buffer for another try of the call in `slot`. `None` if the last try still has it.
    fn lend(self: Arc<Self>, slot: &Slot) -> Option<Box<dyn Buffer>>;
}

/// Each pair is for the peer, and then for its backup.
#[derive(Default)]
pub(super) struct Extras {
    /// When the address was looked up, unless it was given as such.
    looked_up_at: [Option<Time>; 2],
    /// Who looks the address up again.
    checkers: [Option<Checker>; 2],
    /// `None` for the role of the address.
    roles: [Option<RoleId>; 2],
    /// The role that the call's endpoint keeps.
    kept_role: Option<RoleId>,
    /// The peer's name, if it was called by one.
    name: Option<Weak<dyn Failover>>,
    /// How to send the call again, if it goes through a service.
    attempt: Option<Box<dyn Retry>>,
    /// How one leg of a hedged call has failed, while the other goes on.
    pub foreseen: Option<Box<Failure>>,
    /// Why an earlier try of an idempotent call may have run. The call then never ends "not executed".
    pub doubt: Option<Doubt>,
    detours: Option<Box<Detours>>,
    /// The owner of the caller's buffer. The slot does not keep it, so that a cancelled call's buffer is free at once.
    lender: Option<Weak<dyn Lender>>,
    /// The same, kept for the waiter once the buffer holds a whole response.
    filled_loan: Option<Arc<dyn Any + Send + Sync>>,
    /// Who waits for this call alone, if it is one of a step's.
    pub waiter: Waiter,
    pub is_abandoned: bool,
}

impl Extras {
    /// The call ends with `result`. Returns its own waiter, and what must be dropped once the lock has been released.
    pub fn on_end(
        &mut self,
        result: &mut Option<Result<Bytes, Box<CallError>>>,
    ) -> (Waiter, impl Sized + use<>) {
        let error = result.as_ref().and_then(|result| result.as_ref().err());
        error.inspect(|error| self.report(error));
        let loan = self.filled_loan.take_if(|_| error.is_some());
        let abandoned = result.take_if(|_| self.is_abandoned);
        let unwanted = (loan, self.attempt.take(), std::mem::take(&mut self.checkers), abandoned);
        (std::mem::take(&mut self.waiter), unwanted)
    }

    fn report(&self, error: &CallError) {
        if let Some((name, peer)) = self.name.as_ref().and_then(Weak::upgrade).zip(error.peer) {
            name.report(peer, &error.failure);
        }
    }
}

impl Slot {
    pub(super) fn extras_in<'a>(&self, record: &'a mut Record) -> &'a mut Extras {
        self.has_extras.store(true, Release);
        record.entries[self.index].extras.get_or_insert_default()
    }

    fn change<R>(&self, act: impl FnOnce(&mut Extras) -> R) -> R {
        act(self.extras_in(&mut self.group.record()))
    }

    /// A call that has no extras takes no lock here.
    #[inline]
    fn find<R>(&self, look: impl FnOnce(&mut Extras) -> Option<R>) -> Option<R> {
        let mut record = self.has_extras.load(Acquire).then(|| self.group.record())?;
        look(record.entries[self.index].extras.as_mut()?)
    }

    /// Notes when the address of the peer or of the backup was looked up, if it was, and who does that again.
    pub fn set_lookup(&self, is_backup: bool, lookup: Option<(Time, Checker)>) {
        let (leg, (at, mut checker)) = (usize::from(is_backup), lookup.unzip());
        if at.is_none() {
            self.find(|extras| extras.looked_up_at[leg].take());
            return;
        }
        self.change(|extras| {
            extras.looked_up_at[leg] = at;
            if !self.has_ended() {
                std::mem::swap(&mut extras.checkers[leg], &mut checker);
            }
        });
    }

    /// [`Time::NEVER`] for an address that was given as such, which any server may have.
    #[inline]
    pub(super) fn looked_up_at(&self, is_backup: bool) -> Time {
        self.find(|extras| extras.looked_up_at[usize::from(is_backup)]).unwrap_or(Time::NEVER)
    }

    pub fn take_checker(&self, is_backup: bool) -> Option<Checker> {
        self.find(|extras| extras.checkers[usize::from(is_backup)].take())
    }

    pub fn keep_role(&self, role: RoleId) {
        self.change(|extras| (extras.roles, extras.kept_role) = ([Some(role); 2], Some(role)));
    }

    pub fn kept_role(&self) -> Option<RoleId> {
        self.find(|extras| extras.kept_role)
    }

    #[inline]
    pub fn role(&self, is_backup: bool) -> Option<RoleId> {
        self.find(|extras| extras.roles[usize::from(is_backup)])
    }

    pub fn set_role(&self, is_backup: bool, role: RoleId) {
        self.change(|extras| extras.roles[usize::from(is_backup)] = Some(role));
    }

    /// Fails if it is not known which key the peer, or the backup, should be shown.
    pub fn check_role(&self, is_backup: bool) -> Result<(), Failure> {
        const WHY: &str = "it leads to a former member of a service with a role, so this name's role is unknown; \
                           call through a service that lists the name";
        match self.role(is_backup) {
            Some(AMBIGUOUS_ROLE) => Err(Failure::NotExecuted(Refusal::Unresolved(WHY.into()))),
            _ => Ok(()),
        }
    }

    /// Has `name` told if the call fails, whether or not anybody takes the result.
    pub fn report_to(&self, name: &Arc<impl Failover + 'static>) {
        let mut record = self.group.record();
        self.extras_in(&mut record).name = Some(Arc::downgrade(name) as _);
        let entry = &record.entries[self.index];
        if let (Some(extras), Some(Err(error))) = (&entry.extras, &entry.result) {
            extras.report(error);
        }
    }

    /// Tells the call's name, if it has one, that its peer has long answered nothing.
    pub fn report_suspect(&self) {
        if let Some((name, peer)) = self.find(|extras| extras.name.as_ref()?.upgrade()).zip(self.peer()) {
            name.report(peer, &Failure::NotExecuted(Refusal::Unreachable));
        }
    }

    /// Has the call end with `failure`, and not "unknown", if it becomes overdue.
    pub fn foresee(&self, failure: &Failure) {
        self.change(|extras| extras.foreseen = Some(Box::new(failure.clone())));
    }

    pub fn set_backup(&self, backup: SocketAddr) {
        self.change(|extras| extras.detours.get_or_insert_default().backup = Some(backup));
    }

    /// The call has not ended after all, since its service will send it again.
    pub fn on_refusal(&self, member: SocketAddr) {
        self.timeline.on_end(Time(0), Timing::default());
        self.change(|extras| _ = extras.detours.get_or_insert_default().refused_by.get_or_insert(member));
    }

    /// Notes that a try may have run, before the call is sent again.
    pub fn on_doubt(&self, doubt: Doubt) {
        self.change(|extras| extras.doubt = Some(doubt));
    }

    pub fn detours(&self) -> Detours {
        self.find(|extras| extras.detours.as_deref().copied()).unwrap_or_default()
    }

    pub fn set_lender(&self, lender: Weak<dyn Lender>) {
        self.change(|extras| extras.lender = Some(lender));
    }

    /// `None` unless the call has a buffer that is still on loan.
    pub fn lender(&self) -> Option<Arc<dyn Lender>> {
        self.find(|extras| extras.lender.as_ref()?.upgrade())
    }

    /// Keeps the loan of a filled buffer for the waiter, unless the call has failed meanwhile.
    pub fn keep_filled_loan(&self, loan: Arc<dyn Any + Send + Sync>) {
        let mut loan = Some(loan);
        self.change(|extras| {
            if !self.has_ended() {
                std::mem::swap(&mut extras.filled_loan, &mut loan);
            }
        });
    }

    pub fn take_filled_loan(&self) -> Option<Arc<dyn Any + Send + Sync>> {
        self.find(|extras| extras.filled_loan.take())
    }

    /// Notes that the call should stop, for whoever has yet to start it.
    pub fn cancel(&self) {
        let mut record = self.group.record();
        self.cancelled.store(true, SeqCst);
        let attempt = record.entries[self.index].extras.as_mut().and_then(|extras| extras.attempt.take());
        drop((record, attempt));
    }

    /// Has `attempt` told of a refusal or a doubt, unless the call is cancelled first.
    pub fn keep(&self, attempt: Box<dyn Retry>) {
        let mut attempt = Some(attempt);
        self.change(|extras| {
            if !self.has_ended() && !self.is_cancelled() {
                std::mem::swap(&mut extras.attempt, &mut attempt);
            }
        });
    }

    pub(super) fn take_attempt(&self) -> Option<Box<dyn Retry>> {
        self.find(|extras| extras.attempt.take())
    }
}
