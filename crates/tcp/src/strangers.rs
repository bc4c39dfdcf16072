//! Bounds the processor time that failed handshakes take.
//!
//! Until a handshake ends, nothing tells a member from a stranger. So each address pays a deposit for each connection, gets it back if
//! the handshake succeeds, and pays for the time that it took if not. An address that has spent its allowance is turned away before
//! any cryptography. TCP has shown that the address is its own.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

/// It also bounds the connections that an address has open without paying for them, to 500.
const DEPOSIT: Duration = Duration::from_millis(1);
/// What one address may spend on failures: a tenth of a core, and half a second at once.
const OF_ONE: Allowance =
    Allowance { parts: 10, burst: Duration::from_millis(500), spent_for: Duration::from_millis(500) };
/// When all together have spent this, any address that is still paying for a failure is turned away.
const OF_ALL: Allowance =
    Allowance { parts: 4, burst: Duration::from_secs(1), spent_for: Duration::from_secs(10) };
/// In that state a failure keeps its address out for so long, however little it cost.
const BARRED_FOR: Duration = Duration::from_secs(1);
const MAX_ADDRESSES: usize = 65_536;

/// A token bucket of processor time. Its state is the moment at which all that was spent will have been earned.
struct Allowance {
    /// It earns `1 / parts` of the time that passes.
    parts: u32,
    burst: Duration,
    /// It is never spent for longer after the last failure, however much that cost.
    spent_for: Duration,
}

impl Allowance {
    fn is_spent(&self, repaid_at: Instant, now: Instant) -> bool {
        repaid_at >= now + self.burst * self.parts
    }

    fn spend(&self, repaid_at: &mut Instant, now: Instant, cost: Duration) {
        *repaid_at =
            (now.max(*repaid_at) + cost * self.parts).min(now + self.burst * self.parts + self.spent_for);
    }
}

pub struct Strangers {
    by_address: HashMap<IpAddr, Account>,
    repaid_at: Instant,
    swept_at: Instant,
}

struct Account {
    repaid_at: Instant,
    failed_at: Option<Instant>,
}

impl Account {
    fn has_failed(&self, now: Instant) -> bool {
        self.failed_at.is_some_and(|at| now < at + BARRED_FOR)
    }
}

impl Strangers {
    pub fn new(now: Instant) -> Self {
        Self { by_address: HashMap::new(), repaid_at: now, swept_at: now }
    }

    /// Takes the deposit for a connection, unless that is to be closed at once.
    pub fn admit(&mut self, now: Instant, from: IpAddr) -> bool {
        if now >= self.swept_at + BARRED_FOR {
            self.by_address.retain(|_, it| it.repaid_at > now || it.has_failed(now));
            self.swept_at = now;
        }
        if self.by_address.len() >= MAX_ADDRESSES && !self.by_address.contains_key(&from) {
            return true;
        }
        let account = self.by_address.entry(from).or_insert(Account { repaid_at: now, failed_at: None });
        let is_barred = account.has_failed(now) && OF_ALL.is_spent(self.repaid_at, now);
        let is_admitted = !is_barred && !OF_ONE.is_spent(account.repaid_at, now);
        if is_admitted {
            OF_ONE.spend(&mut account.repaid_at, now, DEPOSIT);
        }
        is_admitted
    }

    pub fn on_success(&mut self, from: IpAddr) {
        if let Some(account) = self.by_address.get_mut(&from) {
            account.repaid_at =
                account.repaid_at.checked_sub(DEPOSIT * OF_ONE.parts).unwrap_or(account.repaid_at);
        }
    }

    pub fn on_failure(&mut self, now: Instant, from: IpAddr, cost: Duration) {
        OF_ALL.spend(&mut self.repaid_at, now, cost.max(DEPOSIT));
        if let Some(account) = self.by_address.get_mut(&from) {
            OF_ONE.spend(&mut account.repaid_at, now, cost.saturating_sub(DEPOSIT));
            account.failed_at = Some(now);
        }
    }
}

#[cfg(test)]
#[path = "strangers_tests.rs"]
mod tests;
