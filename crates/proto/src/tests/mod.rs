//! Tests that join whole endpoints on a virtual clock. Each ends by checking that nothing is left.

mod calls;
mod long_messages;
mod network;
mod one_packet;
mod sessions;
