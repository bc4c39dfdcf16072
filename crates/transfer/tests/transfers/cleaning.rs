//! What [`Folder::clean`] keeps, and what it reports.

use crate::*;

/// Whether each draft that it has reported has gone.
fn clean(directory: &TempDir) -> Vec<bool> {
    let mut verdicts = Vec::new();
    folder(directory).clean(|_, has_gone| verdicts.push(has_gone)).unwrap();
    verdicts
}

#[test]
fn the_mark_of_a_folder_that_a_push_has_made_is_not_reported_as_a_draft() {
    let there = TempDir::new().unwrap();
    drop(written(&folder(&there), "step-100/a", b"begun"));
    assert_eq!((clean(&there), clean(&there)), (vec![true], vec![]));
}

#[test]
fn a_pull_that_waits_for_its_server_keeps_its_draft_until_it_is_given_up() {
    let (here, store, gate, client) = (TempDir::new().unwrap(), store(), Gate::new(), bind(builder()));
    store.insert("a", object(40 * MB, 1));
    let server = builder().serve(gate.before(store)).bind(address::own_address()).unwrap();
    let mut pull = client.pull_to_file(server.address(), "a", here.path().join("a"));
    gate.wait_until_reached();
    server.close();
    gate.open();
    for _ in 0..2 {
        assert!(matches!(pull.wait(), Err(TransferError::Silent { .. })));
        pull.resume();
        assert_eq!(clean(&here), [false]);
    }
    pull.wait().unwrap_err();
    eventually("the draft can be removed", || clean(&here) == [true]);
}
