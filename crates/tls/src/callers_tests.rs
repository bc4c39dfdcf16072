use lanebreak_test_support::certificates::{self, Issued};

use super::*;
use crate::pem;
use crate::revocations::Crls;
use crate::trust::{Authority, End};

fn trust_in(ca: &certificates::Authority, crl: &str) -> Arc<Trust> {
    let root = Authority::new(pem::certificates(ca.root.as_bytes()).unwrap().remove(0)).unwrap();
    Trust::new(vec![root], Crls::new(crl.as_bytes()).unwrap()).into()
}

fn add(callers: &Callers, trust: &Arc<Trust>, issued: &Issued) -> Grant {
    add_from(1, callers, [trust; 2], issued).unwrap()
}

/// The handshake begins under the first trust, and ends under the second.
fn add_from(
    host: u8,
    callers: &Callers,
    trusts: [&Arc<Trust>; 2],
    issued: &Issued,
) -> Result<Grant, Distrust> {
    let chain = pem::certificates(issued.certificate.as_bytes()).unwrap();
    let caller = (trusts[0].verify(&chain, End::Caller).unwrap(), [10, 0, 0, host].into());
    callers.add(Key::generate(), caller, |id| id % 2 == 0, || trusts[1].clone())
}

#[test]
fn a_host_that_floods_the_table_costs_other_hosts_of_its_identity_nothing() {
    let (ca, callers) =
        (certificates::Authority::new("root"), Callers { max_bytes: 200 * KEY_BYTES, ..Callers::default() });
    let (trust, worker) = (trust_in(&ca, &ca.crl(&[])), ca.issue(&["worker"]));
    let add = |host| add_from(host, &callers, [&trust; 2], &worker).unwrap().id;
    let kept = Vec::from_iter((1..=40).map(add));
    for _ in 0..1_000 {
        assert!(callers.find(add(200)).is_some() && callers.len() <= 100);
    }
    assert!(kept.into_iter().all(|id| callers.find(id).is_some()));
}

#[test]
fn keys_that_were_never_used_make_room_before_any_other() {
    let (ca, callers) =
        (certificates::Authority::new("root"), Callers { max_bytes: 200 * KEY_BYTES, ..Callers::default() });
    let (trust, worker) = (trust_in(&ca, &ca.crl(&[])), ca.issue(&["worker"]));
    let add_aged = |age| {
        let id = add(&callers, &trust, &worker).id;
        Arc::get_mut(write(&callers.table).by_id.get_mut(&id).unwrap()).unwrap().added_at -= age;
        id
    };
    let kept = Vec::from_iter((0..40).map(|_| add_aged(2 * USED_WITHIN)));
    for _ in 0..300 {
        assert!(kept.iter().all(|&id| callers.find(id).is_some()) && callers.len() <= 100);
        add_aged(USED_WITHIN);
    }
}

#[test]
fn a_handshake_that_ends_after_a_revocation_gets_no_key() {
    let (ca, callers) = (certificates::Authority::new("root"), Callers::default());
    let issued = ca.issue(&["late"]);
    let (old, new) = (trust_in(&ca, &ca.crl(&[])), trust_in(&ca, &ca.crl(&[&issued.serial])));
    assert_eq!(add_from(1, &callers, [&old, &new], &issued).err(), Some(Distrust::Revoked));
    assert_eq!(callers.len(), 0);
}

#[test]
fn a_member_that_floods_the_table_loses_its_own_keys() {
    let (ca, callers) =
        (certificates::Authority::new("root"), Callers { max_bytes: 200 * KEY_BYTES, ..Callers::default() });
    let (trust, honest, greedy) = (trust_in(&ca, &ca.crl(&[])), ca.issue(&["honest"]), ca.issue(&["greedy"]));
    let kept = Vec::from_iter((0..40).map(|_| add(&callers, &trust, &honest).id));
    assert!(!callers.review(&trust));
    for _ in 0..1_000 {
        let id = add(&callers, &trust, &greedy).id;
        assert!(id % 2 == 1 && callers.find(id).is_some() && callers.len() <= 100);
    }
    assert!(kept.into_iter().all(|id| callers.find(id).is_some()));
    assert!(callers.review(&trust), "the lanes must hear that keys have gone");
}

#[test]
fn a_key_lasts_for_an_hour_or_until_its_certificate_ends() {
    let (ca, callers, minute) =
        (certificates::Authority::new("root"), Callers::default(), Duration::from_secs(60));
    let trust = trust_in(&ca, &ca.crl(&[]));
    assert_eq!(add(&callers, &trust, &ca.issue(&["lasting"])).lifetime, 60 * minute);
    assert!(
        add(&callers, &trust, &ca.issue_until(&["brief"], SystemTime::now() + minute)).lifetime <= minute
    );
}

#[test]
fn a_handshake_that_overlapped_a_revocation_is_caught_by_the_next_review() {
    let (ca, callers) = (certificates::Authority::new("root"), Callers::default());
    let issued = ca.issue(&["late"]);
    let (old, new) = (trust_in(&ca, &ca.crl(&[])), trust_in(&ca, &ca.crl(&[&issued.serial])));
    assert!(!callers.review(&new));
    let id = add(&callers, &old, &issued).id;
    assert!(callers.review(&new) && callers.find(id).is_none());
}

#[test]
fn a_key_that_is_only_old_goes_within_a_minute() {
    let (ca, callers) = (certificates::Authority::new("root"), Callers::default());
    let trust = trust_in(&ca, &ca.crl(&[]));
    let id = add(&callers, &trust, &ca.issue(&["old"])).id;
    for (ended_ago, is_gone) in [(GRACE / 2, false), (Duration::from_secs(60), true)] {
        let mut table = write(&callers.table);
        Arc::get_mut(table.by_id.get_mut(&id).unwrap()).unwrap().ends_at = Instant::now() - ended_ago;
        drop(table);
        assert_eq!((callers.review(&trust), callers.find(id).is_none()), (is_gone, is_gone));
    }
}
