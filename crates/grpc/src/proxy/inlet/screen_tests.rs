use std::sync::Arc;

use tokio::sync::Semaphore;

use super::*;
use crate::proxy::inlet::ledger::Deadline;

fn pass(screen: &mut Screen, ledger: &mut Ledger, kind: u8, stream: StreamId, payload: &[u8]) {
    let (head, mut frame) = (Head { length: payload.len(), kind, flags: END_HEADERS, stream }, Vec::new());
    head.put(payload, &mut frame);
    screen.pass(head, &frame, ledger, &mut Vec::new()).unwrap();
}

#[test]
fn a_call_beyond_the_limit_is_not_executed_until_another_has_ended() {
    let limits = Limits { calls: Arc::new(Semaphore::new(1)), ..Limits::default() };
    let (screen, ledger) = (&mut Screen::new(limits), &mut Ledger::default());
    pass(screen, ledger, HEADERS, 1, STAND_IN);
    pass(screen, ledger, HEADERS, 3, STAND_IN);
    assert!(ledger.start(1, Deadline::Never, None).unwrap().is_ok());
    let refusal = ledger.start(3, Deadline::Never, None).unwrap().err().unwrap();
    assert_eq!(refusal.metadata().get(crate::OUTCOME_KEY).unwrap(), "not-executed");

    pass(screen, ledger, RST_STREAM, 1, &[0; 4]);
    pass(screen, ledger, HEADERS, 5, STAND_IN);
    assert!(ledger.start(5, Deadline::Never, None).unwrap().is_ok());
}
