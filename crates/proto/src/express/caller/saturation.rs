//! Policy: how many calls may be open while the caller's own host is short of processor time (rule R9).
//!
//! A window spares the network, but a call that waits for one has cost its host nearly as much as one that succeeds. So a host
//! that cannot keep up would spend its time on calls that it must shed. It refuses them as they are made instead, beyond a limit
//! that follows Little's law. Times are in seconds.

use std::time::Duration;

use crate::MAX_TIMEOUT;
use crate::units::Time;

/// Calls are averaged over this long, in which a CPU quota comes round twice.
const PERIOD: Duration = Duration::from_millis(200);
/// A load that fits ends its calls within this time. A limit that always aimed at a shorter delay would refuse such a load for good.
const FITS: f32 = 1.2;
/// Until calls take that long, a limit begins only at a backlog of so much work. While a host catches up from a pause, one period can
/// have a tenth of the next one's rate.
const HOPELESS: f32 = 3.0;
/// A backlog has made calls dearer if the rate is under this share of the best, while this share of answers is nearly too late.
const COLLAPSED_SHARE: f32 = 0.6;
const OVERDUE_SHARE: f32 = 0.02;
const OVERDUE: Duration = Duration::from_millis(1_500);
/// The limit then aims at a delay that is shorter by this much, and that returns to [`FITS`] within five seconds.
const AIM_CUT: f32 = 1.0;
const AIM_RISE_PER_PERIOD: f32 = 0.04;
/// The best rate halves in seven seconds.
const BEST_KEPT_PER_PERIOD: f32 = 0.98;
/// A backlog counts once calls have this delay.
const BEHIND: f32 = 0.4;
/// A limit begins once the backlog has grown for so many periods in a row. That of a pause shrinks from the second on.
const GROWING_PERIODS: u8 = 2;
/// A host is late if calls wait so long for its threads, which is four ticks of the scheduler.
const LATE: f32 = 0.016;
/// A host that reads so many of its answers so soon was waiting for them. It may be stopped at times, but has time to spare.
const IDLE_SHARE: f32 = 0.125;
const IDLE_READ: Duration = Duration::from_millis(2);
/// A call with less delay shows that the host is not what holds up the others.
const PROMPT: Duration = Duration::from_millis(100);
/// No limit is lower.
const MIN_LIMIT: f32 = 128.0;

#[derive(Default)]
struct Period {
    began: Time,
    answers: f32,
    /// Sums over the answers.
    delay: f32,
    socket_wait: f32,
    idle_reads: f32,
    overdue: f32,
    has_prompt_answer: bool,
    /// The least that a call has waited to be started. Others may have waited for something else than a thread, such as a lookup.
    start_wait: Option<Duration>,
    most_open: usize,
}

#[derive(Default)]
pub(super) struct Saturation {
    period: Period,
    /// The calls that were open when the last period ended.
    open: f32,
    growing_periods: u8,
    best_rate: f32,
    aim_cut: f32,
    limit: f32,
    /// The limit holds until the earlier of these: for a call's lifetime after it was half used, and after the host was late.
    needed_until: Time,
    late_until: Time,
}

impl Saturation {
    /// How many calls may be open, and until when at least. `None` if any number may.
    pub fn limit(&self, now: Time) -> Option<(usize, Time)> {
        let until = self.needed_until.min(self.late_until);
        (now < until).then_some((self.limit as usize, until))
    }

    /// Takes a new call, which has `waited` since it was made, and finds so many `open`.
    pub fn on_start(&mut self, now: Time, waited: Duration, open: usize) {
        let period = self.period(now, open);
        period.start_wait = Some(period.start_wait.map_or(waited, |least| least.min(waited)));
    }

    /// Takes the answer to a short call, whose `delay` is all of its time but for its path's and its handler's.
    pub fn on_answer(&mut self, now: Time, delay: Duration, socket_wait: Duration, open: usize) {
        let period = self.period(now, open);
        period.answers += 1.0;
        period.delay += delay.as_secs_f32();
        period.socket_wait += socket_wait.as_secs_f32();
        period.idle_reads += f32::from(socket_wait < IDLE_READ);
        period.overdue += f32::from(delay > OVERDUE);
        period.has_prompt_answer |= delay < PROMPT;
    }

    fn period(&mut self, now: Time, open: usize) -> &mut Period {
        if now >= self.period.began + PERIOD {
            let ended = std::mem::replace(&mut self.period, Period { began: now, ..Period::default() });
            self.judge(now, &ended, open as f32);
        }
        self.period.most_open = self.period.most_open.max(open);
        &mut self.period
    }

    fn judge(&mut self, now: Time, period: &Period, open: f32) {
        let start_wait = period.start_wait.unwrap_or_default().as_secs_f32();
        let [delay, socket_wait] =
            [period.delay, period.socket_wait].map(|sum| sum / period.answers.max(1.0));
        let socket_wait = if period.idle_reads > IDLE_SHARE * period.answers { 0.0 } else { socket_wait };
        let (delay, is_late) = (delay.max(start_wait), start_wait + socket_wait > LATE);
        let rate = period.answers / (now - period.began).as_secs_f32();
        self.best_rate = rate.max(self.best_rate * BEST_KEPT_PER_PERIOD);
        let grows = open > std::mem::replace(&mut self.open, open) && is_late;
        self.growing_periods = if grows { self.growing_periods.saturating_add(1) } else { 0 };
        if self.limit(now).is_none() {
            let backlog = if delay > FITS { FITS } else { HOPELESS };
            let is_behind =
                !period.has_prompt_answer && delay > BEHIND && open > MIN_LIMIT.max(rate * backlog);
            if !is_behind || self.growing_periods < GROWING_PERIODS {
                self.needed_until = Time(0);
                return;
            }
            (self.limit, self.aim_cut, self.needed_until) = (open, 0.0, now + MAX_TIMEOUT);
        }
        if is_late {
            self.late_until = now + MAX_TIMEOUT;
        }
        if 2.0 * period.most_open as f32 > self.limit {
            self.needed_until = now + MAX_TIMEOUT;
        }
        let collapses = rate < COLLAPSED_SHARE * self.best_rate
            && (period.overdue > OVERDUE_SHARE * period.answers || start_wait > FITS);
        self.aim_cut = if collapses { AIM_CUT } else { (self.aim_cut - AIM_RISE_PER_PERIOD).max(0.0) };
        let aim = FITS - self.aim_cut;
        // Only the excess is taken off, so the calls that wait for slow handlers or dead peers keep their places.
        let used = if delay > aim { self.limit.min(open) } else { self.limit };
        self.limit = (used + rate * (aim - delay) / 2.0).max(rate * aim).max(MIN_LIMIT);
    }
}

#[cfg(test)]
#[path = "saturation_tests.rs"]
mod tests;
