//! Runs tonic's code generator, with a Protocol Buffers compiler written in Rust so that no `protoc` is needed.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let services = protox::compile(["testbed.proto"], ["proto"])?;
    Ok(tonic_prost_build::configure().compile_fds(services)?)
}
