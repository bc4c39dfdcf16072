//! Stops a build for another system with one sentence, in place of a page of missing system calls.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if std::env::var("CARGO_CFG_TARGET_OS").is_ok_and(|system| system != "linux") {
        println!(
            "cargo::error=Lanebreak runs only on Linux, whose UDP offloads and socket steering it needs. \
             Elsewhere, build it in a Linux container or virtual machine."
        );
    }
}
