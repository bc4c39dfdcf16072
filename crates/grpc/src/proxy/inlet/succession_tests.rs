use tempfile::{TempDir, tempdir};
use tokio::time::advance;

use super::*;

fn begin(folder: &TempDir) -> Succession {
    Succession::begin_in(folder.path(), "here-").unwrap()
}

fn takes_retries(inlet: &Succession) -> bool {
    assert!(inlet.refusal_of(&HeaderMap::new()).is_none());
    inlet.refusal_of(&HeaderMap::from_iter([(RETRY_KEY.parse().unwrap(), 1.into())])).is_none()
}

#[tokio::test(start_paused = true)]
async fn only_a_recent_death_at_the_same_address_stops_retries() {
    let folder = tempdir().unwrap();
    begin(&folder).end();
    drop(Succession::begin_in(folder.path(), "elsewhere-"));
    assert!(takes_retries(&begin(&folder)));

    let heir = begin(&folder);
    assert!(!takes_retries(&heir));
    advance(RETRIES_COME_WITHIN).await;
    assert!(takes_retries(&heir));
    { heir }.end();
    assert!(takes_retries(&begin(&folder)));
}

#[tokio::test(start_paused = true)]
async fn a_predecessor_that_drains_counts_only_if_it_is_then_killed() {
    for finishes in [true, false] {
        let folder = tempdir().unwrap();
        let (draining, heir) = (begin(&folder), begin(&folder));
        assert!(takes_retries(&heir));
        if finishes {
            draining.end();
        }
        drop(draining);
        assert_eq!(takes_retries(&heir), finishes);
    }
}

#[tokio::test(start_paused = true)]
async fn a_brief_successor_does_not_hide_a_death() {
    let folder = tempdir().unwrap();
    drop(begin(&folder));
    begin(&folder).end();
    assert!(!takes_retries(&begin(&folder)));
}

#[tokio::test(start_paused = true)]
async fn a_mark_that_cannot_be_removed_does_not_count() {
    let folder = tempdir().unwrap();
    let (Succession { own, .. }, heir) = (begin(&folder), begin(&folder));
    let path = own.unwrap().path;
    // Not even root can unlink this.
    fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    assert!(takes_retries(&heir));
}
