use std::ffi::CStr;
use std::{env, fs};

use lanebreak_completion::Kind;

#[test]
fn the_header_is_current() {
    let config = cbindgen::Config::from_file("cbindgen.toml").unwrap();
    let builder = cbindgen::Builder::new().with_config(config).with_src("../completion/src/kind.rs");
    let mut header = Vec::new();
    builder.with_src("src/lib.rs").generate().unwrap().write(&mut header);
    if env::var_os("UPDATE_HEADER").is_some() {
        fs::write("include/lanebreak.h", &header).unwrap();
    }
    assert!(header == fs::read("include/lanebreak.h").unwrap(), "run this again with UPDATE_HEADER=1");
}

#[test]
fn a_panic_becomes_an_error() {
    let error = crate::error::guard(|| panic!("an invariant broke")).unwrap();
    assert_eq!(error.kind, Kind::Internal);
    // SAFETY: the error owns its message.
    assert!(unsafe { CStr::from_ptr(error.message) }.to_str().unwrap().contains("an invariant broke"));
}
