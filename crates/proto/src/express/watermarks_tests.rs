use super::*;

const NAME_1: SessionId = SessionId(1);

fn with_a_session() -> Arc<Mutex<Vec<u64>>> {
    let memory = Arc::<Mutex<Vec<u64>>>::default();
    let first = Watermarks::new(memory.clone());
    first.raise(first.open(Time(0), NAME_1, 5).unwrap(), Seq(9));
    assert_eq!(first.inherited(NAME_1, 5), None, "a live session's watermark is not final");
    memory
}

#[test]
fn a_successor_tells_a_session_from_another_of_the_same_name() {
    let second = Watermarks::new(with_a_session());
    assert_eq!([5, 6].map(|check| second.inherited(NAME_1, check)), [Some(Seq(9)), None]);
}

#[test]
fn an_inherited_slot_is_used_again_after_a_minute_and_starts_from_zero() {
    let memory = with_a_session();
    let second = Watermarks::new(memory.clone());
    second.open(Time(0), SessionId(2), 5);
    second.open(Time(0) + INHERITED_FOR, SessionId(3), 5);
    assert_eq!((second.inherited(NAME_1, 5), memory.words()), (None, 2 * SLOT_WORDS));
    assert_eq!(Watermarks::new(memory).inherited(SessionId(3), 5), Some(Seq(0)));
}

#[test]
fn processes_that_keep_crashing_pile_up_only_so_many_slots() {
    let memory = with_a_session();
    (2..100).for_each(|name| _ = Watermarks::new(memory.clone()).open(Time(0), SessionId(name), 5));
    assert_eq!(memory.words(), (MAX_HEIRS as usize + 1) * SLOT_WORDS);
}

#[test]
fn a_crash_loop_keeps_a_watermark_for_a_minute_however_quick_it_is() {
    let memory = with_a_session();
    let start = |second: u64| Watermarks::at(Some(1_000 + second), memory.clone()).inherited(NAME_1, 5);
    (0..600).for_each(|tenth| assert_eq!(start(tenth / 10), Some(Seq(9))));
    assert_eq!(start(60), None);
}

/// A successor of another layout would make an upgrade after a crash end calls as unknown.
#[test]
fn a_slot_has_the_layout_of_the_last_release() {
    let memory = Arc::new(Mutex::new(vec![NAME_1.0, 5, 9, 0, 0, 0, 0, 0]));
    assert_eq!(Watermarks::new(memory).inherited(NAME_1, 5), Some(Seq(9)));
}
