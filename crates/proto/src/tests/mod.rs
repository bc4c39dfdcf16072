//! Tests that join whole endpoints on a virtual clock. Each ends by checking that nothing is left.

mod calls;
pub mod hostile;
mod long_messages;
mod members;
mod network;
mod one_packet;
<<<<<<< HEAD
mod overload;
=======
mod recovery;
>>>>>>> 82de3d5 (Test and describe how calls recover after a pause or a long queue)
mod sessions;
#[cfg(test)]
mod wire;
