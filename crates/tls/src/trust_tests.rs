use lanebreak_test_support::certificates::rcgen::{
    BasicConstraints, CidrSubnet, CustomExtension, ExtendedKeyUsagePurpose, GeneralSubtree, IsCa,
    KeyUsagePurpose, NameConstraints, SanType,
};
use lanebreak_test_support::certificates::{Authority, Issued, uri_constraint};

use lanebreak_test_support::expect_failure;

use super::*;
use crate::pem;

const WORKER: &str = "spiffe://example.org/worker";
const HOUR: Duration = Duration::from_secs(60 * 60);

pub fn trust(cas: &[&str], crls: &[&str]) -> Trust {
    let listed = pem::certificates(cas.concat().as_bytes()).unwrap();
    let listed = listed.into_iter().map(|der| super::Authority::new(der).unwrap()).collect();
    Trust::new(
        listed,
        if crls.is_empty() { Arc::default() } else { Crls::new(crls.concat().as_bytes()).unwrap() },
    )
}

fn verify(trust: &Trust, issued: &Issued) -> Result<Verified, Distrust> {
    trust.verify(&pem::certificates(issued.certificate.as_bytes()).unwrap(), End::Caller)
}

fn verdict(trust: &Trust, issued: &Issued) -> Result<(), Distrust> {
    verify(trust, issued).map(drop)
}

#[test]
fn a_listed_certificate_that_is_no_ca_vouches_for_itself_alone() {
    for is_ca in [IsCa::ExplicitNoCa, IsCa::NoCa] {
        let worker = Authority::root_with("worker", |it| {
            (it.is_ca, it.subject_alt_names) = (is_ca, Authority::alternative_names(&[WORKER]));
        });
        let trust = trust(&[&worker.root], &[]);
        let own = Issued { certificate: worker.root.clone(), ..worker.issue(&[]) };
        assert_eq!(verdict(&trust, &own), Ok(()));
        assert_eq!(verdict(&trust, &worker.issue(&["trainer"])), Err(Distrust::IssuerMayNotIssue));
        assert_eq!(
            verdict(&trust, &worker.intermediate("below").issue(&[WORKER])),
            Err(Distrust::IssuerMayNotIssue)
        );

        let again = |name| {
            worker.certified_again(None, |it| it.subject_alt_names = Authority::alternative_names(&[name]))
        };
        assert_eq!(verdict(&trust, &Issued { certificate: again(WORKER), ..own.clone() }), Ok(()));
        assert_eq!(
            verdict(&trust, &Issued { certificate: again("trainer"), ..own }),
            Err(Distrust::IssuerMayNotIssue)
        );
    }
}

#[test]
fn a_listed_cas_path_length_and_usages_count() {
    let short = Authority::root_with("short", |it| it.is_ca = IsCa::Ca(BasicConstraints::Constrained(0)));
    let unsigning = Authority::root_with("unsigning", |it| it.key_usages = vec![KeyUsagePurpose::CrlSign]);
    let of_servers = Authority::root_with("of servers", |it| {
        it.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth]
    });
    let trust = trust(&[&short.root, &unsigning.root, &of_servers.root], &[]);
    assert_eq!(verdict(&trust, &short.issue(&[WORKER])), Ok(()));
    assert_eq!(
        verdict(&trust, &short.intermediate("below").issue(&[WORKER])),
        Err(Distrust::IssuerMayNotIssue)
    );
    assert_eq!(verdict(&trust, &unsigning.issue(&[WORKER])), Err(Distrust::IssuerMayNotIssue));
    assert_eq!(verdict(&trust, &of_servers.issue(&[WORKER])), Err(Distrust::WrongUsage(End::Caller)));
}

#[test]
fn the_cas_above_a_listed_intermediate_count_for_new_peers_and_for_accepted_ones() {
    let end = SystemTime::now() + HOUR / 2;
    let root = Authority::root_with("root", |it| it.not_after = end.into());
    let policy = root.intermediate("policy");
    let issuing = policy.intermediate("issuing");
    let (peer, listed) = (issuing.issue(&[WORKER]), issuing.certificate());
    let accepted = verify(&trust(&[&listed, &root.root], &[]), &peer).unwrap();
    assert!(accepted.expires_at <= end);

    let revoking = trust(&[&listed, &root.root], &[&root.crl(&[&policy.serial])]);
    assert_eq!(verdict(&revoking, &peer), Err(Distrust::Revoked));
    assert_eq!(revoking.check_again(&accepted), Err(Distrust::Revoked));
    let accepted_before_the_root_was_listed = verify(&trust(&[&listed], &[]), &peer).unwrap();
    assert_eq!(revoking.check_again(&accepted_before_the_root_was_listed), Err(Distrust::Revoked));

    let expired = root.certified_again(None, |it| it.not_after = (SystemTime::now() - HOUR).into());
    assert_eq!(verdict(&trust(&[&listed, &expired], &[]), &peer), Err(Distrust::Expired));
}

#[test]
fn a_peer_cannot_hide_a_revoked_ca_that_lies_between_two_listed_ones() {
    let root = Authority::new("root");
    let policy = root.intermediate("policy");
    let issuing = policy.intermediate("issuing");
    let (mut peer, crl) = (issuing.issue(&[WORKER]), root.crl(&[&policy.serial]));
    peer.certificate = peer.certificate.replace(&policy.certificate(), "");
    let with_no_gap = trust(&[&issuing.certificate(), &policy.certificate(), &root.root], &[&crl]);
    assert_eq!(verdict(&with_no_gap, &peer), Err(Distrust::Revoked));
    expect_failure("bug-a-peer-can-hide-a-ca-that-the-ca-file-skips", "it is let in", || {
        assert!(
            verdict(&trust(&[&issuing.certificate(), &root.root], &[&crl]), &peer).is_err(),
            "it is let in"
        );
    });
}

#[test]
fn a_loop_in_a_peers_chain_hides_no_listed_ca() {
    let root = Authority::new("root");
    let policy = root.intermediate("policy");
    let [issuing, sibling] = ["issuing", "sibling"].map(|name| policy.intermediate(name));
    let listed = [&issuing, &sibling, &policy, &root].map(Authority::certificate).concat();
    let [before, after] = [root.crl(&[]), root.crl(&[&policy.serial])].map(|crl| trust(&[&listed], &[&crl]));
    for certifier in [&issuing, &sibling] {
        let mut peer = issuing.issue(&[WORKER]);
        peer.certificate += &policy.certified_again(Some(certifier), |_| ());
        let accepted = verify(&before, &peer).unwrap();
        assert_eq!(verdict(&after, &peer), Err(Distrust::Revoked));
        assert_eq!(after.check_again(&accepted), Err(Distrust::Revoked));
    }
}

#[test]
fn a_loop_that_closes_above_a_second_listed_ca_hides_no_root() {
    let root = Authority::root_with("root", |it| it.not_after = (SystemTime::now() - HOUR).into());
    let policy = root.intermediate("policy");
    let issuing = policy.intermediate("issuing");
    let listed = [&issuing, &policy, &root].map(Authority::certificate).concat();
    let mut peer = issuing.issue(&[WORKER]);
    let sibling = policy.intermediate("sibling");
    peer.certificate +=
        &root.certified_again(Some(&sibling), |it| it.not_after = (SystemTime::now() + HOUR).into());
    assert_eq!(verdict(&trust(&[&listed, &sibling.certificate()], &[]), &peer), Err(Distrust::Expired));
}

#[test]
fn two_cas_may_have_certified_each_other() {
    let [first, second] = ["first", "second"].map(Authority::new);
    let crossed = [(&first, &second), (&second, &first)].map(|(ca, by)| ca.certified_again(Some(by), |_| ()));
    let mut peer = first.issue(&[WORKER]);
    assert_eq!(verdict(&trust(&[&crossed.concat()], &[]), &peer), Ok(()));
    peer.certificate += &crossed.concat();
    for listed in [&first.root, &second.root, &crossed[0], &crossed[1]] {
        assert_eq!(verdict(&trust(&[listed], &[]), &peer), Ok(()));
    }
}

#[test]
fn an_intermediate_may_be_the_only_anchor_even_beside_a_namesake_of_its_root() {
    let (root, namesake) = (Authority::new("root"), Authority::new("root"));
    let issuing = root.intermediate("issuing");
    let (peer, listed) = (issuing.issue(&[WORKER]), issuing.certificate());
    assert_eq!(verdict(&trust(&[&listed], &[]), &peer), Ok(()));
    assert_eq!(verdict(&trust(&[&listed], &[]), &root.issue(&[WORKER])), Err(Distrust::UnknownIssuer));
    assert_eq!(
        verdict(&trust(&[&listed, &namesake.root], &[&namesake.crl(&[&issuing.serial])]), &peer),
        Ok(())
    );
}

#[test]
fn a_ca_that_was_revoked_and_certified_again_keeps_its_peers() {
    let root = Authority::new("root");
    let issuing = root.intermediate("issuing");
    let (peer, first) = (issuing.issue(&[WORKER]), issuing.certificate());
    let accepted = verify(&trust(&[&first, &root.root], &[]), &peer).unwrap();
    let again = issuing.certified_again(Some(&root), |_| ());
    let later = trust(&[&first, &again, &root.root], &[&root.crl(&[&issuing.serial])]);
    assert_eq!((verdict(&later, &peer), later.check_again(&accepted)), (Ok(()), Ok(())));
}

#[test]
fn a_ca_that_is_limited_to_a_trust_domain_issues_within_it_and_nowhere_else() {
    let limited = |above: &Authority| {
        above.intermediate_with("limited", |it| {
            it.custom_extensions = vec![uri_constraint(true, "example.org")]
        })
    };
    let root = Authority::new("root");
    let (issuing, foreign) = (limited(&root), limited(&Authority::new("root")));
    for trust in [trust(&[&root.root], &[]), trust(&[&issuing.certificate()], &[])] {
        assert_eq!(verdict(&trust, &issuing.issue(&[WORKER])), Ok(()));
        assert_eq!(verdict(&trust, &issuing.intermediate("below").issue(&[WORKER])), Ok(()));
        for outside in
            ["spiffe://example.com/worker", "spiffe://a.example.org/worker", "spiffe://example.org@a/worker"]
        {
            assert_eq!(
                verdict(&trust, &issuing.issue(&[outside, "worker"])),
                Err(Distrust::OutsideConstraints)
            );
        }
        // webpki is given such a CA as an anchor, which must not make it trusted.
        assert!(verdict(&trust, &foreign.issue(&[WORKER])).is_err());
    }
}

#[test]
fn each_kind_of_name_is_held_to_the_constraints_of_a_ca_wherever_that_stands() {
    let host = |name: &str| SanType::DnsName(name.try_into().unwrap());
    let mail = |name: &str| SanType::Rfc822Name(name.try_into().unwrap());
    let (hosts, mails) =
        (|it: &str| GeneralSubtree::DnsName(it.into()), |it: &str| GeneralSubtree::Rfc822Name(it.into()));
    let network = GeneralSubtree::IpAddress(CidrSubnet::from_v4_prefix([10, 0, 0, 0], 9));
    // Whether the name is accepted if the subtree is permitted, and if it is excluded.
    let (within, outside) = ([true, false], [false, true]);
    let cases = [
        (hosts("lanebreak-cache"), host("*.lanebreak-cache"), within),
        (hosts("example.org"), host("*.lanebreak-cache"), outside),
        (hosts("example.org"), host("A.Example.org"), within),
        (hosts("example.org"), host("badexample.org"), outside),
        (hosts(".example.org"), host("example.org"), outside),
        (hosts("secret.example.org"), host("*.example.org"), [false; 2]),
        (hosts("example.org"), host("a.example.org."), [false; 2]),
        (mails("example.org"), mail("ops@example.org"), within),
        (mails("example.org"), mail("ops@a.example.org"), outside),
        (mails("ops@example.org"), mail("ops@example.org"), within),
        (network.clone(), SanType::IpAddress([10, 127, 0, 1].into()), within),
        (network.clone(), SanType::IpAddress([10, 128, 0, 1].into()), outside),
        (network, SanType::IpAddress([10; 16].into()), outside),
    ];
    let root = Authority::new("root");
    for (subtree, name, verdicts) in cases {
        let lists = [(vec![subtree.clone()], Vec::new()), (Vec::new(), vec![subtree])];
        for ((permitted_subtrees, excluded_subtrees), is_accepted) in lists.into_iter().zip(verdicts) {
            let constraints = NameConstraints { permitted_subtrees, excluded_subtrees };
            let limited =
                root.intermediate_with("limited", |it| it.name_constraints = Some(constraints.clone()));
            let issuing = limited.intermediate("issuing");
            let peer = issuing.issue_with(&[WORKER], |it| it.subject_alt_names.push(name.clone()));
            for listed in [root.certificate(), limited.certificate(), issuing.certificate() + &root.root] {
                let verdict = verdict(&trust(&[&listed], &[]), &peer);
                assert_eq!(verdict.is_ok(), is_accepted, "{name:?} by {constraints:?}: {verdict:?}");
            }
        }
    }
}

#[test]
fn a_root_may_say_by_netscapes_extension_that_it_is_a_ca() {
    let ssl_ca = CustomExtension::from_oid_content(&[2, 16, 840, 1, 113_730, 1, 1], vec![3, 2, 2, 4]);
    let root =
        Authority::root_with("root", |it| (it.is_ca, it.custom_extensions) = (IsCa::NoCa, vec![ssl_ca]));
    assert_eq!(verdict(&trust(&[&root.root], &[]), &root.issue(&[WORKER])), Ok(()));
}

#[test]
fn a_cas_new_key_does_not_count_toward_its_path_length() {
    let root = Authority::new("root");
    let with_length = |most| {
        let old =
            root.intermediate_with("issuing", |it| it.is_ca = IsCa::Ca(BasicConstraints::Constrained(most)));
        verdict(&trust(&[&root.root], &[]), &old.intermediate("issuing").issue(&[WORKER]))
    };
    assert_eq!(with_length(1), Ok(()));
    expect_failure("bug-some-chains-that-openssl-accepts-are-refused", "it is refused", || {
        assert_eq!(with_length(0), Ok(()), "it is refused");
    });
}

#[test]
fn a_certificate_is_accepted_a_few_minutes_before_it_begins() {
    let starting_in = |time| SystemTime::now() + time;
    let root = Authority::root_with("root", |it| it.not_before = starting_in(MAX_SKEW / 4).into());
    let issuing = root.intermediate_with("issuing", |it| it.not_before = starting_in(MAX_SKEW / 3).into());
    let brief = |time| {
        let start = starting_in(time);
        issuing.issue_with(&[WORKER], |it| {
            (it.not_before, it.not_after) = (start.into(), (start + MAX_SKEW / 10).into())
        })
    };
    let trust = trust(&[&root.root], &[]);
    assert_eq!(verdict(&trust, &brief(MAX_SKEW / 2)), Ok(()));
    assert_eq!(verdict(&trust, &brief(2 * MAX_SKEW)), Err(Distrust::NotValidYet));
}
