//! `lanebreak revoke`.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};

use lanebreak::Key;

use crate::support::{Site, assert_says, eventually};

#[test]
fn revoking_a_servers_only_key_shuts_its_holders_out() {
    let site = Site::new();
    let ((_server, address), client) =
        (site.serve("127.0.0.1:0", ""), site.builder().bind("127.0.0.1:0").unwrap());
    client.ping(address, "").wait().unwrap();
    let listed = site.run("keys", 0);
    assert_eq!(site.run(&format!("revoke {}", &listed[..8]), 0), format!("revoked {listed}"));
    eventually("the key is refused", || client.ping(address, "").wait().is_err());
}

#[test]
fn a_role_loses_all_of_its_keys_however_the_file_was_saved_and_nothing_else_changes() {
    let site = Site::new();
    let [one, two, three] = [(); 3].map(|()| Key::generate().to_hex());
    let text = |mark, end: &str| {
        format!("{mark}old {one}{end}# old{end}kept {two} # old{end}{end}{mark}  old\t{three}")
    };
    let utf16 =
        |text: String| Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes));
    let saved = ["\n", "\r\n", "\r"].map(|end| (text("", end).into_bytes(), end));
    for (bytes, end) in saved.into_iter().chain([(utf16(text("", "\r\n")), "\r\n")]) {
        fs::write(site.path("keys"), bytes).unwrap();
        fs::set_permissions(site.path("keys"), Permissions::from_mode(0o640)).unwrap();
        let identity = || fs::metadata(site.path("keys")).map(|it| (it.ino(), it.mode())).unwrap();
        let before = identity();
        assert_eq!(site.run("revoke old keys", 0).lines().count(), 2);
        assert_eq!((fs::read_to_string(site.path("keys")).unwrap(), identity()), (text("# ", end), before));
    }
}

#[test]
fn a_name_that_no_key_has_changes_nothing_and_is_not_repeated() {
    let site = Site::new();
    let (before, secret) = (fs::read(site.path("keys")).unwrap(), site.key.to_hex());
    let said = site.run(&format!("revoke {secret}"), 1);
    assert_says(&said, "`lanebreak keys` lists them");
    assert!(!said.contains(&secret));
    assert_eq!(fs::read(site.path("keys")).unwrap(), before);
    assert_says(&site.run("revoke old served", 1), "it is not a file");
}

/// As on NFS, where a name can lead to the former file for a minute.
#[test]
fn a_key_is_revoked_in_the_file_that_has_the_name_and_not_in_the_former_one() {
    let site = Site::new();
    let (former, leaver) =
        (format!("old {}\n", site.key.to_hex()), format!("old {}\n", Key::generate().to_hex()));
    fs::write(site.path("keys"), &former).unwrap();
    let locked = fs::File::open(site.path("keys")).unwrap();
    locked.lock().unwrap();
    let mut revoke = site.start("revoke old");
    eventually("it has opened the file", || {
        let open = fs::read_dir(format!("/proc/{}/fd", revoke.id())).unwrap().flatten();
        open.flat_map(|it| it.path().read_link()).any(|path| path.ends_with("keys"))
    });
    fs::rename(site.path("keys"), site.path("former")).unwrap();
    fs::write(site.path("keys"), &leaver).unwrap();
    locked.unlock().unwrap();
    assert!(revoke.wait().success());
    let texts = ["keys", "former"].map(|name| fs::read_to_string(site.path(name)).unwrap());
    assert_eq!(texts, [format!("# {leaver}"), former]);
}
