#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| lanebreak_tcp::parse_anything(bytes));
