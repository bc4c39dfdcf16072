//! Taking a lock that is only ever held for arithmetic.

use std::sync::{Mutex, MutexGuard, TryLockError};

/// How often to try the lock before supposing that its holder has lost its core.
const SPINS_BEFORE_YIELD: u32 = 200;

/// Never sleeps: waking up would take a hundred times as long as the lock is held.
pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    let mut spins = 0;
    loop {
        match mutex.try_lock() {
            Ok(guard) => return guard,
            Err(TryLockError::Poisoned(_)) => panic!("another thread of the switch panicked"),
            Err(TryLockError::WouldBlock) if spins == SPINS_BEFORE_YIELD => std::thread::yield_now(),
            Err(TryLockError::WouldBlock) => {
                spins += 1;
                std::hint::spin_loop();
            }
        }
    }
}
