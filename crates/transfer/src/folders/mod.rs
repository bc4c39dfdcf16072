//! Whole folders, to one host or to hundreds at once.
//!
//! The sender [surveys](survey) its folder into a [manifest], whose hash names that version. A receiver collects the
//! manifest's blocks in a [draft], and keeps a block only if it has the manifest's hash. So it does not matter who sent a
//! block, and hosts that [pull] one version take its pieces from each other.

mod catalog;
mod changes;
mod crowd;
mod dates;
mod draft;
mod exclusions;
mod fetch;
mod hidden;
mod holder;
mod hub;
mod intake;
mod listener;
mod manifest;
mod members;
mod modes;
mod offered;
mod options;
mod origin;
mod outgoing;
mod patience;
mod pins;
mod pull;
mod push;
mod read_back;
mod remains;
mod reuse;
mod service;
mod share;
mod slices;
mod survey;
mod throughput;
mod tree;
mod watch;
mod window;
mod wire;
mod word;

pub(crate) use self::intake::Intake;
pub use self::options::FolderOptions;
pub(crate) use self::pull::Pull;
pub(crate) use self::push::FolderPush;
pub(crate) use self::service::handlers;
pub use self::share::Share;

#[cfg(test)]
mod version_model_tests;
