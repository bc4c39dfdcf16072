use std::time::Duration;

use crate::units::Time;

#[derive(Default)]
pub(super) struct Overload {
    /// The longest timeout that has run out in the present overload. That proves nothing about longer ones.
    timeout: Duration,
    began: Time,
    shed_at: Time,
}

impl Overload {
    pub fn is_proven(&self) -> bool {
        !self.timeout.is_zero() && (self.shed_at - self.began).as_secs_f32() >= k!(PROOF, 0.1)
    }

    pub fn should_shed(&self, waited: Duration, timeout: Duration) -> bool {
        self.is_proven() && timeout <= self.timeout && waited > timeout / k!(PATIENCE, 16) as u32
    }

    pub fn on_shed(&mut self, now: Time, waited: Duration, timeout: Duration) {
        if waited > timeout / 4 && (timeout > self.timeout || !self.is_proven() && self.is_calm(now)) {
            (self.timeout, self.began) = (timeout, now);
        }
        self.shed_at = now;
    }

    fn is_calm(&self, now: Time) -> bool {
        (now - self.shed_at).as_secs_f32() > k!(CALM, 0.5)
    }

    pub fn on_empty_queue(&mut self, now: Time) {
        if self.is_calm(now) {
            self.timeout = Duration::ZERO;
        }
    }
}
