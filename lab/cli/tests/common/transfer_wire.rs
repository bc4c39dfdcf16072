//! The calls that a transfer is made of, for tests that make them one by one.

pub const METHOD: &str = "lanebreak.transfer";

#[derive(Clone, Copy)]
#[allow(dead_code, reason = "each test uses some")]
pub enum Verb {
    Find,
    Read,
    HashObject,
    Begin,
    Write,
    HashDraft,
    Commit,
    Claim,
}

pub fn header(verb: Verb, ticket: &[u8], end: usize, name: &str) -> Vec<u8> {
    let (end, name_bytes) = ((end as u64).to_le_bytes(), (name.len() as u16).to_le_bytes());
    [&[verb as u8], ticket, &[0; 8], &end, &name_bytes, name.as_bytes()].concat()
}
