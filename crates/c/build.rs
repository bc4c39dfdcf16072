//! Gives the shared library the name that it is installed under. Before 1.0, each minor version has an ABI of its own.

fn main() {
    let (major, minor) = (env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"));
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,liblanebreak.so.{major}.{minor}");
    println!("cargo::rerun-if-changed=build.rs");
}
