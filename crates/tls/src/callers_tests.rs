use lanebreak_test_support::certificates::{self, Issued};

use super::*;
use crate::pem;
use crate::revocations::Crls;
use crate::trust::{Authority, End};

fn trust_in(ca: &certificates::Authority, crl: &str) -> Trust {
    let root = Authority::new(pem::certificates(ca.root.as_bytes()).unwrap().remove(0)).unwrap();
    Trust::new(vec![root], Crls::new(crl.as_bytes()).unwrap())
}

fn add(callers: &Callers, trust: &Trust, issued: &Issued) -> Grant {
    let chain = pem::certificates(issued.certificate.as_bytes()).unwrap();
    callers.add(Key::generate(), trust.verify(&chain, End::Caller).unwrap(), |id| id % 2 == 0)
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
