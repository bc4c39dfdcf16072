//! Gives the shared library the name that it is installed under. Before 1.0, each minor version has an ABI of its own.

fn main() {
    let (major, minor) = (env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"));
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,liblanebreak.so.{major}.{minor}");
    // A missing symbol then fails this build, and not that of a user's program.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-z,defs");
    println!("cargo::rerun-if-changed=build.rs");
}
