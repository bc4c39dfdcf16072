#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| lanebreak_tls::parse_anything(bytes));
