use std::process::Command;

use lanebreak_test_support::certificates::rcgen::{IsCa, KeyUsagePurpose};
use lanebreak_test_support::certificates::{Authority, Folder, Issued};
use lanebreak_test_support::expect_failure;

use crate::files::tests::{open, verdict};
use crate::trust::Distrust;

/// A CRL's signer, which `above` certifies with this key usage.
fn signer(above: &Authority, name: &str, usages: &[KeyUsagePurpose]) -> Authority {
    above.intermediate_with(name, |it| (it.is_ca, it.key_usages) = (IsCa::ExplicitNoCa, usages.into()))
}

/// Runs a script in the folder. `ca DIR NAME KEY` makes a root there, `issue DIR` its peer.crt, and `crl DIR OPTIONS` its ca.crl.
/// `below DIR EXTENSION OPTIONS` makes the CA `below` under it. What a CA issues has the serial number that its CRL lists.
fn openssl(folder: &Folder, script: &str) {
    let functions = r#"
        ca() { mkdir $1; : >$1/index; openssl req -x509 -newkey $3 -nodes -subj /CN=$2 -keyout $1/ca.key -out $1/ca.crt; }
        issue() {
            openssl req -newkey ed25519 -nodes -subj /CN=peer -addext subjectAltName=DNS:peer -keyout $1/peer.key $2 |
                openssl x509 -req -CA $1/ca.crt -CAkey $1/ca.key -set_serial 4096 -copy_extensions copy -out $1/peer.crt
        }
        below() {
            mkdir below; printf 'basicConstraints=CA:TRUE\n%s\n' "$2" >below/extensions
            openssl req -newkey ed25519 -nodes -subj /CN=below -keyout below/ca.key |
                openssl x509 -req -CA $1/ca.crt -CAkey $1/ca.key -set_serial 4096 -extfile below/extensions -out below/ca.crt $3
        }
        crl() {
            printf '[ca]\ndefault_ca=it\n[it]\ndatabase=index\ndefault_md=default\ndefault_crl_days=1\n' >$1/ca.cnf
            printf 'R\t491231000000Z\t250101000000Z\t1000\tunknown\t/CN=peer\n' >$1/index
            (cd $1; openssl ca -config ca.cnf -cert ca.crt -keyfile ca.key -gencrl -out ca.crl $2)
        }
        P256="ec -pkeyopt ec_paramgen_curve:P-256" P521="ec -pkeyopt ec_paramgen_curve:P-521"
    "#;
    let output =
        Command::new("sh").args(["-ec", &[functions, script].concat()]).current_dir(folder.path("")).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
}

/// The verdicts on the peers of an old CA and a new one. They have one name and one serial number, and the old CA revokes its own.
fn after_the_old_ca_revokes(old_key: &str, new_key: &str, crl_options: &str) -> [Result<(), Distrust>; 2] {
    let unused = Authority::new("unused");
    let folder = unused.folder_for("unused");
    let script = format!(
        "ca old root \"{old_key}\"; ca new root \"{new_key}\"; issue old; issue new; crl old '{crl_options}'
         cat old/ca.crt new/ca.crt >ca.crt; cp old/ca.crl ca.crl"
    );
    openssl(&folder, &script);
    let (files, read) = (open(&folder), |name| std::fs::read_to_string(folder.path(name)).unwrap());
    ["old/peer.crt", "new/peer.crt"]
        .map(|it| verdict(&files, &Issued { certificate: read(it), ..unused.issue(&[]) }))
}

#[test]
fn a_crl_counts_for_its_own_ca_and_for_no_namesake_whatever_their_keys() {
    let cases = [
        ("$P256", "rsa:2048", ""),
        ("$P256", "ed25519", ""),
        ("$P521", "$P521", ""),
        ("$P256", "$P256", "-md sha512"),
        ("rsa:2048", "rsa:2048", "-md sha1"),
        ("rsa:2048", "$P256", "-sigopt rsa_padding_mode:pss"),
        ("$P256", "ed25519", "-crl_lastupdate 200101000000Z -crl_nextupdate 200102000000Z"),
    ];
    for case @ (old, new, options) in cases {
        assert_eq!(after_the_old_ca_revokes(old, new, options), [Err(Distrust::Revoked), Ok(())], "{case:?}");
    }
}

#[test]
fn a_crl_whose_algorithm_the_provider_lacks_counts_for_no_namesake() {
    let [old, new] = after_the_old_ca_revokes(
        "rsa:2048",
        "rsa:2048",
        "-sigopt rsa_padding_mode:pss -sigopt rsa_pss_saltlen:max",
    );
    assert_eq!(old, Err(Distrust::Revoked));
    expect_failure("bug-a-crl-with-a-rare-algorithm-counts-by-its-name", "the new CA's peer", || {
        assert_eq!(new, Ok(()), "the new CA's peer");
    });
}

/// The verdict on the peer of the CA `below`, by the files that a script has made.
fn verdict_below(script: &str) -> Result<(), Distrust> {
    let unused = Authority::new("unused");
    let folder = unused.folder_for("unused");
    openssl(&folder, &format!("{script}; issue below; cat */ca.crt >ca.crt"));
    let certificate = std::fs::read_to_string(folder.path("below/peer.crt")).unwrap();
    verdict(&open(&folder), &Issued { certificate, ..unused.issue(&[]) })
}

#[test]
fn a_root_revokes_its_listed_intermediate_with_a_key_or_a_digest_that_the_provider_lacks() {
    let cases = [
        ("rsa-pss", ""),
        ("rsa:1024", ""),
        ("ed448", ""),
        ("ec -pkeyopt ec_paramgen_curve:brainpoolP384r1", ""),
        ("rsa:2048", "-md sha3-256"),
    ];
    for (key, options) in cases {
        let script = format!("ca root root '{key}'; below root ''");
        assert_eq!(verdict_below(&script), Ok(()), "{key}");
        let script = format!("{script}; crl root '{options}'; cp root/ca.crl .");
        assert_eq!(verdict_below(&script), Err(Distrust::Revoked), "{key} {options}");
    }
}

/// Two roots with one name. Nothing that the provider can check tells which has certified the CA `below`.
const IN_DOUBT: &str = "ca old root rsa:2048; ca new root rsa:2048
    below old authorityKeyIdentifier=none '-sigopt rsa_padding_mode:pss -sigopt rsa_pss_saltlen:max'";

#[test]
fn a_namesake_of_its_root_does_not_save_a_revoked_intermediate() {
    assert_eq!(verdict_below(IN_DOUBT), Ok(()));
    assert_eq!(verdict_below(&format!("{IN_DOUBT}; crl old ''; cp old/ca.crl .")), Err(Distrust::Revoked));
}

#[test]
fn a_namesake_does_not_stand_in_for_a_root_that_has_expired() {
    let expire = "openssl x509 -in old/ca.crt -key old/ca.key -days -1 -out expired; mv expired old/ca.crt";
    let verdict = verdict_below(&format!("{IN_DOUBT}; {expire}"));
    expect_failure("bug-a-crl-with-a-rare-algorithm-counts-by-its-name", "it is let in", || {
        assert!(verdict.is_err(), "it is let in");
    });
}

#[test]
fn a_peers_chain_may_have_a_long_pss_salt() {
    let unused = Authority::new("unused");
    let folder = unused.folder_for("unused");
    let pss = "-sigopt rsa_padding_mode:pss -sigopt rsa_pss_saltlen:max";
    openssl(&folder, &format!("ca root root rsa:2048; below root '' '{pss}'; issue below; cp root/ca.crt ."));
    let chain =
        ["below/peer.crt", "below/ca.crt"].map(|it| std::fs::read_to_string(folder.path(it)).unwrap());
    expect_failure("bug-some-chains-that-openssl-accepts-are-refused", "weak or unknown", || {
        verdict(&open(&folder), &Issued { certificate: chain.concat(), ..unused.issue(&[]) }).unwrap();
    });
}

#[test]
fn a_crl_counts_if_a_trusted_ca_has_certified_its_signer_for_crls() {
    let root = Authority::new("root");
    let issuing = root.intermediate("issuing");
    let (peer, folder) = (issuing.issue(&["peer"]), issuing.folder_for("server"));
    let for_crls = [KeyUsagePurpose::CrlSign];
    let revoked_signer = signer(&issuing, "issuing", &for_crls);
    let cases = [
        (signer(&issuing, "issuing", &for_crls), true),
        (signer(&root, "issuing", &for_crls), true),
        (signer(&issuing, "issuing", &[]), false),
        (signer(&issuing, "another name", &for_crls), false),
        (signer(&Authority::new("issuing"), "issuing", &for_crls), false),
        (
            root.intermediate_with("issuing", |it| {
                it.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign]
            }),
            false,
        ),
    ];
    let own_crl = issuing.crl(&[&revoked_signer.serial]);
    for (nth, (signer, counts)) in cases.into_iter().chain([(revoked_signer, false)]).enumerate() {
        for [beside_cas, beside_crls] in [[&*signer.certificate(), ""], ["", &signer.certificate()]] {
            folder.write("ca.crt", [&root.root, beside_cas].concat());
            folder.write("ca.crl", [&own_crl, &signer.crl(&[&peer.serial]), beside_crls].concat());
            let files = open(&folder);
            assert_eq!(verdict(&files, &peer), if counts { Err(Distrust::Revoked) } else { Ok(()) }, "{nth}");
            assert!(!counts || files.in_use().warnings().next().is_none(), "{nth}");
        }
    }
}

#[test]
fn an_indirect_crl_counts_for_the_certificates_that_name_its_signer() {
    let unused = Authority::new("unused");
    let folder = unused.folder_for("unused");
    // `openssl ca` cannot name an entry's issuer, so the list is put together by hand.
    let list = "asn1=SEQUENCE:body\n[body]\nversion=INT:1\nalgorithm=SEQUENCE:ed25519\nissuer=SEQUENCE:signer\nat=UTCTIME:250101000000Z\n\
        entries=SEQWRAP,SEQUENCE:entry\n[ed25519]\nid=OID:ED25519\n[entry]\nserial=INT:4096\nat=UTCTIME:250101000000Z\n\
        extensions=SEQWRAP,SEQUENCE:issuer\n[issuer]\nid=OID:certificateIssuer\nvalue=OCTWRAP,SEQWRAP,EXPLICIT:4,SEQUENCE:root\n\
        [signer]\na=SETWRAP,SEQUENCE:signer_cn\n[signer_cn]\nid=OID:CN\nvalue=UTF8:signer\n\
        [root]\na=SETWRAP,SEQUENCE:root_cn\n[root_cn]\nid=OID:CN\nvalue=UTF8:root\n";
    folder.write("list.cnf", list);
    folder.write("point.cnf", "subjectAltName=DNS:peer\ncrlDistributionPoints=point\n[point]\nCRLissuer=dirName:name\n[name]\nCN=signer\n");
    let script = r#"
        ca it root ed25519; issue it; sign="openssl x509 -req -CA it/ca.crt -CAkey it/ca.key"
        openssl req -new -key it/peer.key -subj /CN=peer | $sign -set_serial 4096 -extfile point.cnf -out naming.crt
        openssl req -newkey ed25519 -nodes -subj /CN=signer -addext keyUsage=cRLSign -keyout signer.key | $sign -copy_extensions copy >signer.crt
        openssl asn1parse -genconf list.cnf -noout -out body
        signature=$(openssl pkeyutl -sign -rawin -inkey signer.key -in body | od -An -v -tx1 | tr -d ' \n')
        { printf 'asn1=SEQUENCE:all\n[all]\nbody=SEQUENCE:body\nalgorithm=SEQUENCE:ed25519\nsignature=FORMAT:HEX,BITSTRING:%s\n' $signature; tail -n +2 list.cnf; } >all.cnf
        openssl asn1parse -genconf all.cnf -noout -out ca.crl
        cat it/ca.crt signer.crt >ca.crt
    "#;
    openssl(&folder, script);
    let (files, read) = (open(&folder), |name| std::fs::read_to_string(folder.path(name)).unwrap());
    let verdicts = ["naming.crt", "it/peer.crt"]
        .map(|it| verdict(&files, &Issued { certificate: read(it), ..unused.issue(&[]) }));
    assert_eq!(verdicts, [Err(Distrust::Revoked), Ok(())]);
}

#[test]
fn a_crl_of_an_unlisted_ca_is_ignored_with_a_warning() {
    let ca = Authority::new("root");
    let (peer, folder) = (ca.issue(&["peer"]), ca.folder_for("server"));
    for (name, is_trouble) in [("root", true), ("another", false)] {
        folder.write("ca.crl", ca.crl(&[]) + &Authority::new(name).crl(&[&peer.serial]));
        let files = open(&folder);
        assert_eq!(verdict(&files, &peer), Ok(()));
        assert!(files.in_use().warnings().any(|it| it.contains(&format!("the CRL of \"CN={name}\""))));
        assert_eq!(files.in_use().complaint.is_some(), is_trouble);
    }
}

#[test]
fn every_crl_counts_in_a_file_that_mixes_der_and_pem() {
    let ca = Authority::new("root");
    let (peers, folder) = ([(); 4].map(|()| ca.issue(&["peer"])), ca.folder_for("server"));
    let [first, second, third, fourth] = peers.each_ref().map(|it| ca.crl(&[&it.serial]).into_bytes());
    let der = |pem: &[u8]| crate::pem::crls(pem).unwrap().0.remove(0);
    let file = [der(&first), der(&second), third, der(&fourth)].concat();
    folder.write("ca.crl", [&file[..], b"\n"].concat());
    let files = open(&folder);
    assert!(peers.iter().all(|peer| verdict(&files, peer) == Err(Distrust::Revoked)));
    assert!(super::Crls::new(&file[..file.len() - 1]).is_err());
}
