//! What every binding for another language stands on.
//!
//! An [`Operation`] is any of Lanebreak's futures, together with the [`Loans`] of the memory that it uses. Wait for one, or
//! submit it to a [`Queue`] with a token. The queue has one descriptor for an event loop to watch. Draining it reads the
//! endpoint's packets, and gives the operations that have completed and the requests that have arrived.
//!
//! What must stay true: an operation completes only when all of its memory is its owner's again.

mod kind;
mod loans;
mod operation;
mod queue;
mod signals;

pub use self::kind::Kind;
pub use self::loans::{COPY_BYTES, Loans, Overlap, Room, Writable};
pub use self::operation::Operation;
pub use self::queue::{Completion, Queue};
pub use self::signals::HeldSignals;
