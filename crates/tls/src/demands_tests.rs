use super::*;

#[test]
fn an_identity_is_plain_text() {
    for good in
        ["trainer", "Trainer-0.jobs.svc", "spiffe://example.org", "spiffe://example.org/ns/a_b/sa/C.d"]
    {
        assert!(check_identity(good).is_ok(), "{good}");
    }
    let long = format!("spiffe://a/{}", "b".repeat(MAX_SPIFFE_BYTES));
    for bad in [
        "",
        "*",
        "*.a.b",
        "a:7400",
        "10.0.0.1",
        "a b",
        "a\n",
        "https://a",
        "spiffe://",
        "spiffe://a/",
        "spiffe://a/../b",
        "spiffe://a/b?c",
        &long,
    ] {
        assert!(check_identity(bad).is_err(), "{bad:?}");
    }
}

#[test]
fn a_flood_of_names_is_forgotten_and_its_numbers_are_not_used_again() {
    let demands = Demands::new(Demand::Any);
    let (given, busy, idle) = (
        demands.role_for_identity(Some("trainer")),
        demands.role_for_host("busy"),
        demands.role_for_host("idle"),
    );
    for nth in 0..4 * HOSTS_PER_SWEEP {
        assert_ne!(demands.role_for_host(&format!("host-{nth}")), idle);
        assert_eq!(demands.of(busy), Some(Demand::host("busy")));
    }
    assert_eq!((demands.of(Some(given)), demands.of(idle)), (Some(Demand::host("trainer")), None));
    assert!(read(&demands.table).by_number.len() <= 2 * HOSTS_PER_SWEEP as usize + 2);
}

#[test]
fn a_host_name_never_demands_a_spiffe_id() {
    let demands = Demands::new(Demand::Any);
    let text = "spiffe://example.org/trainer";
    demands.role_for_identity(Some(text));
    assert_eq!(demands.of(demands.role_for_host(text)), Some(Demand::Host(text.into())));
}

#[test]
fn a_wildcard_stands_for_one_label_even_before_a_single_other() {
    let ca = lanebreak_test_support::certificates::Authority::new("root");
    let chain =
        crate::pem::certificates(ca.issue(&["*.cache", "Store.jobs"]).certificate.as_bytes()).unwrap();
    let server =
        crate::trust::tests::trust(&[&ca.root], &[]).verify(&chain, crate::trust::End::Server).unwrap();
    for host in ["cache-0.cache", "cache-0.Cache.", "store.JOBS"] {
        assert!(Demand::host(host).is_met_by(&server), "{host}");
    }
    for host in ["cache", ".cache", "*.cache", "a.b.cache", "a.cache.org", "a.store.jobs"] {
        assert!(!Demand::host(host).is_met_by(&server), "{host}");
    }
}
