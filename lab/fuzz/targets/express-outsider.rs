#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| lanebreak_proto::attack_express_without_key(bytes));
