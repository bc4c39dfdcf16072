use std::io::Write;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use lanebreak_test_support::certificates::rcgen::ExtendedKeyUsagePurpose::ServerAuth;
use lanebreak_test_support::certificates::{Authority, Folder, Issued};

use lanebreak_test_support::expect_failure;

use super::*;

const NO_END: [bool; 2] = [false; 2];

pub fn open_on(folder: &Folder, system: FileSystem) -> Files {
    let [certificate, private_key, ca, crl] =
        ["tls.crt", "tls.key", "ca.crt", "ca.crl"].map(|it| folder.path(it));
    Files::open(Paths { certificate, private_key, ca, crl: Some(crl) }, system).unwrap()
}

pub fn open(folder: &Folder) -> Files {
    open_on(folder, FileSystem::LOCAL)
}

pub fn verdict(files: &Files, issued: &Issued) -> Result<(), Distrust> {
    let chain = pem::certificates(issued.certificate.as_bytes()).unwrap();
    files.in_use().trust.verify(&chain, End::Caller).map(drop)
}

fn identity(files: &Files) -> String {
    files.in_use().own.names[0].to_string()
}

#[test]
fn an_edit_that_removes_our_own_ca_holds_up_nothing_else() {
    let [old, new, stolen, added] = ["old", "new", "stolen", "added"].map(Authority::new);
    let folder = old.folder_for("server");
    folder.write("ca.crt", [&*old.root, &new.root, &stolen.root].concat());
    let files = open(&folder);
    let admitted = || [&old, &new, &stolen, &added].map(|ca| verdict(&files, &ca.issue(&["peer"])).is_ok());
    folder.write("ca.crt", [&*new.root, &added.root].concat());
    files.follow(NO_END);
    assert_eq!(admitted(), [true, true, false, true]);
    assert!(files.in_use().complaint.as_ref().unwrap().contains("our own certificate was not issued"));

    folder.write("ca.crt", &new.root);
    files.follow(NO_END);
    assert_eq!(admitted(), [true, true, false, false]);
    folder.renew(&new.issue(&["server"]));
    files.follow(NO_END);
    assert_eq!((admitted(), &files.in_use().complaint), ([false, true, false, false], &None));
}

#[test]
fn a_removed_root_above_our_own_ca_admits_nobody_and_still_revokes() {
    let (root, new) = (Authority::new("root"), Authority::new("new"));
    let [ours, stolen] = ["ours", "stolen"].map(|name| root.intermediate(name));
    let folder = ours.folder_for("server");
    folder.write("ca.crt", ours.certificate() + &root.root);
    let files = open(&folder);
    folder.write("ca.crt", &new.root);
    files.follow(NO_END);
    assert_eq!(verdict(&files, &ours.issue(&["peer"])), Ok(()));
    assert_eq!(verdict(&files, &stolen.issue(&["peer"])), Err(Distrust::UnknownIssuer));
    folder.write("ca.crl", root.crl(&[&ours.serial]));
    files.follow(NO_END);
    assert!(verdict(&files, &ours.issue(&["peer"])).is_err());
}

#[test]
fn a_ca_file_whose_writer_rests_between_two_cas_shuts_out_neither() {
    let [first, second] = ["first", "second"].map(Authority::new);
    let folder = first.folder_for("server");
    folder.write("ca.crt", first.root.clone() + &second.root);
    let files = open(&folder);
    let mut writer = std::fs::File::create(folder.path("ca.crt")).unwrap();
    writer.write_all(first.root.as_bytes()).unwrap();
    files.follow(NO_END);
    expect_failure("bug-a-ca-file-that-rests-half-written-ends-calls", "UnknownIssuer", || {
        verdict(&files, &second.issue(&["peer"])).unwrap();
    });
}

#[test]
fn a_renewal_only_for_serving_is_taken_up_once_the_first_caller_has_come() {
    let ca = Authority::new("root");
    let folder = ca.folder_for("old");
    let files = open(&folder);
    folder.renew(&ca.issue_with(&["new"], |it| it.extended_key_usages = vec![ServerAuth]));
    files.follow(NO_END);
    assert_eq!(identity(&files), "old");
    files.follow([false, true]);
    assert_eq!(identity(&files), "new");
}

#[test]
fn with_no_caller_such_a_renewal_is_taken_up_before_the_old_certificate_ends() {
    let ca = Authority::new("root");
    let folder = ca.folder(&ca.issue_until(&["old"], SystemTime::now() + RENEW_BEFORE_END));
    let files = open(&folder);
    folder.renew(&ca.issue_with(&["new"], |it| it.extended_key_usages = vec![ServerAuth]));
    files.follow(NO_END);
    assert_eq!(identity(&files), "new");
}

#[test]
fn a_complaint_ends_when_a_clock_that_was_ahead_is_set_right() {
    let files = open(&Authority::new("root").folder_for("server"));
    let old = files.in_use();
    let in_two_days = SystemTime::now() + Duration::from_secs(2 * 24 * 60 * 60);
    let mut sources = files.sources.lock().unwrap();
    assert!(!sources.is_outdated(SystemTime::now(), NO_END));
    sources.choose(&old.own, &old.trust, in_two_days, NO_END);
    assert!(!sources.is_outdated(in_two_days, NO_END) && sources.is_outdated(SystemTime::now(), NO_END));
}

#[test]
fn a_long_crl_is_not_read_again_until_it_changes() {
    static READINGS: AtomicU32 = AtomicU32::new(0);
    let read = |path: &std::path::Path| {
        READINGS.fetch_add(path.ends_with("ca.crl").into(), Relaxed);
        std::fs::read(path)
    };
    let ca = Authority::new("root");
    let (folder, peer, padding) = (ca.folder_for("server"), ca.issue(&["peer"]), "text\n".repeat(300_000));
    folder.write("ca.crl", ca.crl(&[]) + &padding);
    let files = open_on(&folder, FileSystem { read, ..FileSystem::LOCAL });
    (0..100).for_each(|_| files.follow(NO_END));
    assert!(READINGS.load(Relaxed) < 20);
    folder.write("ca.crl", ca.crl(&[&peer.serial]) + &padding);
    files.follow(NO_END);
    assert_eq!(verdict(&files, &peer), Err(Distrust::Revoked));
}

#[test]
fn after_a_pause_a_reading_is_waited_for_however_long_it_takes_to_work_through() {
    let ca = Authority::new("root");
    let (folder, peer) = (ca.folder_for("server"), ca.issue(&["peer"]));
    let files = open(&folder);
    folder.write("ca.crl", ca.crl(&[&peer.serial]));
    thread::sleep(2 * READ_EVERY);
    thread::scope(|scope| {
        scope.spawn(|| {
            // This stands for the parsing of a long CRL.
            thread::sleep(3 * HANGS_AFTER);
            files.follow(NO_END);
        });
        files.catch_up(Instant::now() - READ_EVERY);
        assert_eq!(verdict(&files, &peer), Err(Distrust::Revoked));
    });
}

#[test]
fn a_change_that_takes_long_is_overdue_until_it_is_in_use() {
    static GATE: Mutex<()> = Mutex::new(());
    static READINGS: AtomicU32 = AtomicU32::new(0);
    // The first reading opens the file, the second finds the change, and the third lets it settle.
    let read = |path: &std::path::Path| {
        if path.ends_with("ca.crl") && READINGS.fetch_add(1, Relaxed) == 2 {
            drop(GATE.lock());
        }
        std::fs::read(path)
    };
    let ca = Authority::new("root");
    let (folder, peer) = (ca.folder_for("server"), ca.issue(&["peer"]));
    let files = open_on(&folder, FileSystem { read, ..FileSystem::LOCAL });
    folder.write("ca.crl", ca.crl(&[&peer.serial]));
    thread::scope(|scope| {
        let _gate = GATE.lock();
        scope.spawn(|| files.follow(NO_END));
        while READINGS.load(Relaxed) < 3 {
            thread::sleep(SETTLE_FOR);
        }
        thread::sleep(OVERDUE_AFTER);
        assert!(files.overdue_change().is_some());
    });
    assert_eq!((files.overdue_change(), verdict(&files, &peer)), (None, Err(Distrust::Revoked)));
}

#[test]
fn after_a_pause_a_file_system_that_hangs_is_not_waited_for() {
    static HANG: Mutex<()> = Mutex::new(());
    let read = |path: &std::path::Path| (drop(HANG.lock()), std::fs::read(path)).1;
    let folder = Authority::new("root").folder_for("server");
    let files = open_on(&folder, FileSystem { read, ..FileSystem::LOCAL });
    let opened_at = *crate::read(&files.read_at);
    thread::sleep(2 * READ_EVERY);
    thread::scope(|scope| {
        let _hang = HANG.lock();
        scope.spawn(|| files.follow(NO_END));
        files.catch_up(Instant::now() - READ_EVERY);
        assert_eq!(*crate::read(&files.read_at), opened_at);
    });
}
