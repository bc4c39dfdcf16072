use std::time::Duration;

use super::*;
use crate::common::quota::Quota;
use crate::disk::store::Store;
use crate::server::memory_store::MemoryStore;

fn with_one_open_draft(now: Instant) -> Uploads {
    let uploads = Uploads::new(now);
    let draft = MemoryStore::new(0).draft("open", 0).unwrap();
    let _permit = Quota::new(1, 1).take(([127, 0, 0, 1], 1).into()).unwrap();
    lock(&uploads.get_or_add("open", now).upload).state = State::Open { draft, length: 0, _permit };
    uploads
}

#[test]
fn a_full_table_forgets_the_oldest_name_that_has_no_draft_and_no_request() {
    let now = Instant::now();
    let uploads = with_one_open_draft(now);
    let _in_use = uploads.get_or_add("in use", now);
    for nth in 1..=2 * MAX_NAMES {
        uploads.get_or_add(&nth.to_string(), now + Duration::from_micros(nth as u64));
    }
    assert_eq!(lock(&uploads.0).by_name.len(), MAX_NAMES);
    let names = ["open", "in use", &(MAX_NAMES + 2).to_string(), &(MAX_NAMES + 3).to_string()];
    assert_eq!(names.map(|name| uploads.get(name, now).is_some()), [true, true, false, true]);
}

#[test]
fn a_push_that_has_fallen_silent_gives_up_its_draft_when_another_begins() {
    let now = Instant::now();
    let uploads = with_one_open_draft(now);
    uploads.get_or_add("another", now + FORGET_AFTER + SWEEP_EVERY);
    assert!(uploads.get("open", now).is_none());
}

#[test]
fn a_push_that_waits_its_turn_keeps_its_draft() {
    let now = Instant::now();
    let uploads = with_one_open_draft(now);
    uploads.keep(NameHash::of("open"), now + FORGET_AFTER);
    uploads.get_or_add("another", now + FORGET_AFTER + SWEEP_EVERY);
    assert!(uploads.get("open", now).is_some());
}
