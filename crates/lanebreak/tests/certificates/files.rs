//! PEM files as tools and people write them, and as they go wrong.

use std::os::unix::fs::symlink;
use std::process::Command;
use std::time::SystemTime;
use std::{fs, io};

use super::*;

fn identity(endpoint: &Endpoint) -> String {
    endpoint.certificate_summary().unwrap().identity.unwrap()
}

#[test]
fn a_kubernetes_secret_is_followed_through_its_swapped_link() {
    let pair = Pair::new();
    let (old, new, mount) =
        (pair.ca.folder_for("old"), pair.ca.folder_for("new"), pair.ca.folder_for("mount"));
    symlink(old.path(""), mount.path("..data")).unwrap();
    for name in ["tls.crt", "tls.key", "ca.crt"] {
        fs::remove_file(mount.path(name)).unwrap();
        symlink(format!("..data/{name}"), mount.path(name)).unwrap();
    }
    let client = endpoint(&mount);
    under_load(&client, pair.server.address(), || {
        assert_eq!(who(&client, &pair.server).unwrap(), "old");
        symlink(new.path(""), mount.path("..data_tmp")).unwrap();
        fs::rename(mount.path("..data_tmp"), mount.path("..data")).unwrap();
        drop(old);
        eventually(|| who(&client, &pair.server).unwrap() == "new");
    });
}

#[test]
fn a_certificate_waits_for_its_key_and_for_its_first_moment() {
    let pair = Pair::new();
    let starts_at = SystemTime::now() + Duration::from_secs(4);
    let new = pair.ca.issue_with(&["new"], |it| it.not_before = starts_at.into());
    pair.files[0].write("tls.crt", &new.certificate);
    eventually(|| complaint(&pair.server).contains("no certificate in it is for the key"));
    assert_eq!(pair.who().unwrap(), WORKER);
    pair.files[0].write("tls.key", &new.private_key);
    eventually(|| identity(&pair.server) == "new");
    assert!(SystemTime::now() > starts_at - Duration::from_secs(1));
    assert_eq!(complaint(&pair.server), "");
}

#[test]
fn no_bad_file_expels_anybody_or_holds_up_a_revocation() {
    let (pair, other) = (Pair::new(), Authority::new("another"));
    let (files, root) = (&pair.files[0], &pair.ca.root);
    let expired = pair.ca.issue_until(&[TRAINER], SystemTime::now() - Duration::from_secs(60));
    let mut without_chain = pair.ca.intermediate("below").issue(&[TRAINER]);
    without_chain.certificate.truncate(without_chain.certificate.rfind("-----BEGIN").unwrap());
    let faults: [(&dyn Fn(), &str); 8] = [
        (&|| files.write("ca.crt", ""), "has no `-----BEGIN CERTIFICATE"),
        (&|| files.write("ca.crt", &root[..root.len() / 2]), "cut short"),
        (&|| files.write("ca.crt", &other.root), "our own certificate was not issued"),
        (&|| fs::remove_file(files.path("ca.crt")).unwrap(), "No such file"),
        (&|| files.renew(&expired), "our own certificate has expired"),
        (&|| files.renew(&without_chain), "lacks an intermediate"),
        (&|| files.write("ca.crl", "<html>404</html>"), "has no `-----BEGIN X509 CRL"),
        (&|| files.write("tls.key", ""), "has no `-----BEGIN PRIVATE KEY"),
    ];
    under_load(&pair.client, pair.server.address(), || {
        for (fault, words) in faults {
            fault();
            eventually(|| complaint(&pair.server).contains(words));
            assert_eq!(who(&endpoint(&pair.files[1]), &pair.server).unwrap(), WORKER, "{words}");
        }
        let issued = pair.ca.issue(&[WORKER]);
        let doomed = endpoint(&pair.ca.folder(&issued));
        files.write("ca.crl", pair.ca.crl(&[&issued.serial]));
        eventually(|| is_untrusted(who(&doomed, &pair.server), "revoked"));
    });
}

#[test]
fn a_bad_file_is_refused_by_name_at_the_start_and_never_quoted() {
    let ca = Authority::new("root");
    let (issued, other) = (ca.issue(&[TRAINER]), ca.issue(&[TRAINER]));
    let damaged = |label| format!("-----BEGIN {label}-----\nAAAA\n-----END {label}-----\n");
    let cases = [
        ("tls.crt", issued.private_key.clone(), "has no `-----BEGIN CERTIFICATE"),
        ("tls.crt", damaged("CERTIFICATE"), "damaged"),
        ("tls.key", other.private_key, "no certificate in it is for the key"),
        ("tls.key", issued.private_key.replace("PRIVATE", "ENCRYPTED PRIVATE"), "encrypted"),
        ("tls.key", damaged("PRIVATE KEY"), "is not ECDSA"),
        ("ca.crt", damaged("CERTIFICATE"), "damaged"),
        ("ca.crl", damaged("X509 CRL"), "damaged"),
    ];
    for (name, text, words) in cases {
        let files = ca.folder(&issued);
        files.write(name, text);
        let error = builder(&files).bind("127.0.0.1:0").unwrap_err().to_string();
        assert!(error.contains(words) && error.contains(files.path(name).to_str().unwrap()), "{error}");
    }
    let files = ca.folder(&issued);
    let error = builder(&files).private_key(&issued.private_key).bind("127.0.0.1:0").unwrap_err().to_string();
    assert!(error.contains("not their text") && !error.contains("BEGIN"), "{error}");
    let error = builder(&files).ca("/dev/zero").bind("127.0.0.1:0").unwrap_err().to_string();
    assert!(error.contains("not a regular file"), "{error}");
}

#[test]
fn files_as_people_save_them_read_as_clean_ones() {
    let pair = Pair::new();
    let issued = pair.ca.intermediate("upper").intermediate("lower").issue(&[WORKER]);
    let whole = [&*issued.certificate, &issued.private_key].concat();
    let sections =
        Vec::from_iter(whole.split_inclusive("-----\n").collect::<Vec<_>>().chunks(2).map(<[_]>::concat));
    let utf16 =
        |text: &str| Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes));
    let variants = [
        format!("\u{feff}{}", whole.replace('\n', "\r\n")).into_bytes(),
        whole.replace('\n', "  \n    ").into_bytes(),
        whole.replace("-----BEGIN", "Bag Attributes\n  subject=CN = caf\u{e9}\n-----BEGIN").into_bytes(),
        sections.iter().map(|it| it.trim_end()).collect::<String>().into_bytes(),
        sections.iter().rev().cloned().collect::<String>().into_bytes(),
        utf16(&whole),
    ];
    for (nth, variant) in variants.iter().enumerate() {
        ["tls.crt", "tls.key"].into_iter().for_each(|name| pair.files[1].write(name, variant));
        assert_eq!(who(&endpoint(&pair.files[1]), &pair.server).unwrap(), WORKER, "{nth}");
    }
}

/// It needs the `openssl` command.
#[test]
fn every_usual_form_of_key_and_crl_from_openssl_works() -> io::Result<()> {
    let files = Authority::new("unused").folder_for("unused");
    let run = |script: &str| {
        let output = Command::new("sh").args(["-ec", script]).current_dir(files.path("")).output()?;
        assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
        io::Result::Ok(())
    };
    files.write("ca.cnf", "[ca]\ndefault_ca=it\n[it]\ndatabase=index\ncertificate=ca.crt\nprivate_key=ca.key\ndefault_md=sha256\ndefault_crl_days=1\n");
    run("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=root -keyout ca.key -out ca.crt; : >index")?;
    run("openssl ca -config ca.cnf -gencrl -out ca.crl")?;
    let keys = [
        "genrsa -traditional 2048",
        "genpkey -algorithm rsa -pkeyopt rsa_keygen_bits:3072",
        "ecparam -genkey -name prime256v1",
        "ecparam -genkey -name secp521r1",
        "genpkey -algorithm ec -pkeyopt ec_paramgen_curve:P-384",
        "genpkey -algorithm ed25519",
    ];
    for key in keys {
        run(&format!(
            "openssl {key} >tls.key
             openssl req -new -key tls.key -subj /CN=it -addext subjectAltName=URI:{WORKER} |
             openssl x509 -req -CA ca.crt -CAkey ca.key -copy_extensions copy -text -out tls.crt"
        ))?;
        let both = endpoint(&files);
        assert_eq!(who(&both, &both).unwrap(), WORKER, "{key}");
    }
    // With no `crlnumber` in its settings, it writes version 1.
    run("openssl ca -config ca.cnf -revoke tls.crt; openssl ca -config ca.cnf -gencrl -out ca.crl")?;
    let with_pss = "openssl ca -config ca.cnf -gencrl -sigopt rsa_padding_mode:pss -out ca.crl";
    for convert in ["true", with_pss, "openssl crl -in ca.crl -outform der >der; mv der ca.crl"] {
        run(convert)?;
        let both = endpoint(&files);
        assert_untrusted(who(&both, &both), "revoked");
    }
    Ok(())
}

#[test]
fn a_file_server_takes_them_for_key_files() {
    let pair = Pair::new();
    for name in ["tls.crt", "tls.key", "ca.crt", "ca.crl"] {
        assert!(lanebreak::layers::is_key_file(&pair.files[0].path(name).metadata().unwrap()), "{name}");
    }
}
