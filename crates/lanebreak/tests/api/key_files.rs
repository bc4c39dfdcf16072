//! A key that has left its file does nothing, whatever else is wrong with the file.

use std::io::Write;
use std::path::PathBuf;
use std::{fs, thread};

use lanebreak::{Failure, Refusal};
use lanebreak_test_support::expect_failure;

use super::*;

const KEPT: u8 = 0x1a;
const REMOVED: u8 = 0x2b;

fn hex(key: u8) -> String {
    Key::from([key; 32]).to_hex()
}

struct Server {
    endpoint: Endpoint,
    folder: tempfile::TempDir,
}

impl Server {
    fn with(text: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("keys"), text).unwrap();
        Self { endpoint: bind(builder().key_file(folder.path().join("keys"))), folder }
    }

    fn path(&self) -> PathBuf {
        self.folder.path().join("keys")
    }

    fn replace(&self, text: impl AsRef<[u8]>) {
        fs::write(self.folder.path().join("new"), text).unwrap();
        fs::rename(self.folder.path().join("new"), self.path()).unwrap();
    }

    /// Returns once the file has been read.
    fn reload(&self) {
        let (tell, told) = std::sync::mpsc::channel();
        assert!(self.endpoint.reload_keys(move |_| tell.send(()).unwrap()));
        told.recv().unwrap();
    }

    fn accepts(&self, key: u8) -> bool {
        match bind(builder().keys(Key::from([key; 32]))).ping(self.endpoint.address(), "").wait() {
            Ok(_) => true,
            Err(error) => {
                assert_eq!(error.failure, Failure::NotExecuted(Refusal::KeyMismatch));
                false
            }
        }
    }
}

#[test]
fn a_key_whose_line_is_gone_does_not_survive_a_slip_in_another_line() {
    let (kept, removed, short) = (hex(KEPT), hex(REMOVED), &hex(3)[1..]);
    for after in [
        format!("{kept}\n{short}\n").into_bytes(),
        format!("{kept}\n# {removed}\nremoved on Friday\n").into_bytes(),
        format!("{}\n", &kept[1..]).into_bytes(),
        [kept.as_bytes(), b"\n# retir\xe9\n"].concat(),
    ] {
        let server = Server::with(&format!("{kept}\n{removed}\n"));
        server.replace(&after);
        server.reload();
        assert_eq!([KEPT, REMOVED].map(|key| server.accepts(key)), [true, false], "{}", after.escape_ascii());
    }
}

#[test]
fn the_only_key_stops_working_while_it_is_commented_out() {
    let server = Server::with(&hex(REMOVED));
    for (text, works) in [(format!("# {}\n", hex(REMOVED)), false), (hex(REMOVED), true)] {
        server.replace(text);
        server.reload();
        assert_eq!(server.accepts(REMOVED), works);
    }
}

#[test]
fn the_metrics_show_no_key_in_place_of_a_first_one_that_has_been_revoked() {
    let server = Server::with(&format!("reader {}\nadmin {}\n", hex(REMOVED), hex(KEPT)));
    server.replace(format!("; reader {}\nadmin {}\n", hex(REMOVED), hex(KEPT)));
    server.reload();
    let page = server.endpoint.metrics().to_string();
    let shown = Vec::from_iter(page.lines().filter(|line| line.starts_with("lanebreak_key_info")));
    let is_the_admins = |line: &str| line.contains(r#"role="admin""#) && line.contains(r#"first="false""#);
    assert!(matches!(shown[..], [line] if is_the_admins(line)), "{shown:?}");
}

#[test]
fn what_a_failed_write_leaves_removes_no_key() {
    let server = Server::with(&hex(KEPT));
    for text in ["", "# From the vault\n", "Error: permission denied\n"] {
        server.replace(text);
        server.reload();
        assert!(server.accepts(KEPT), "{text:?}");
    }
    fs::remove_file(server.path()).unwrap();
    server.reload();
    assert!(server.accepts(KEPT));
}

#[test]
fn deleting_the_only_key_expels_its_holders() {
    let server = Server::with(&hex(REMOVED));
    server.replace("");
    server.reload();
    assert!(!server.accepts(KEPT));
    expect_failure("bug-an-emptied-key-file-leaves-its-keys-working", "still works", || {
        assert!(!server.accepts(REMOVED), "the key still works")
    });
}

#[test]
fn an_endpoint_whose_first_key_leaves_a_bad_file_does_not_call_with_another_roles() {
    let both = format!("reader {}\nadmin {}\n", hex(REMOVED), hex(KEPT));
    let (caller, server) = (Server::with(&both), Server::with(&both));
    caller.replace(format!("reader {}\nadmin {}\n", &hex(3)[1..], hex(KEPT)));
    caller.reload();
    let error = caller.endpoint.ping(server.endpoint.address(), "").wait().unwrap_err();
    assert_eq!(error.failure, Failure::NotExecuted(Refusal::KeyMismatch));
}

/// Time is counted in edits, which a host that stands still holds up as it does the endpoint.
#[test]
fn a_removed_key_stops_working_though_its_file_goes_on_changing() {
    let server = Server::with(&format!("{}\n{}\n", hex(KEPT), hex(REMOVED)));
    let edit = |number| {
        server.replace(format!("{}\n# edit {number}\n", hex(KEPT)));
        thread::sleep(Duration::from_millis(5));
    };
    (0..200).for_each(edit);
    thread::scope(|scope| {
        let verdicts = scope.spawn(|| [REMOVED, KEPT].map(|key| server.accepts(key)));
        (200..).take_while(|_| !verdicts.is_finished()).for_each(edit);
        assert_eq!(verdicts.join().unwrap(), [false, true]);
    });
}

#[test]
fn a_key_that_is_given_in_place_of_its_file_is_not_printed() {
    for path in [hex(KEPT), format!("reader {}\n", hex(KEPT))] {
        let error = lanebreak::read_keys(path).unwrap_err();
        assert!(!format!("{error} {error:?}").contains(&hex(KEPT)[..16]), "{error}");
    }
}

#[test]
fn a_file_above_the_working_directory_is_followed_after_that_directory_has_been_renamed() {
    lanebreak_test_support::in_own_process(|| {
        let Server { folder, .. } = Server::with(&hex(REMOVED));
        fs::create_dir(folder.path().join("release")).unwrap();
        std::env::set_current_dir(folder.path().join("release")).unwrap();
        let server = Server { endpoint: bind(builder().key_file("../keys")), folder };
        fs::rename("../release", "../old-release").unwrap();
        server.replace(hex(KEPT));
        server.reload();
        assert_eq!([KEPT, REMOVED].map(|key| server.accepts(key)), [true, false]);
    });
}

#[test]
fn a_file_that_a_full_disk_has_cut_or_an_error_page_with_a_long_number_removes_no_key() {
    let whole = format!("first {}\nlast {}\n", hex(1), hex(KEPT));
    let server = Server::with(&whole);
    for text in [&whole[..whole.len() - 50], &format!("<Error>\nRequestId: {}\n</Error>\n", hex(3))] {
        server.replace(text);
        server.reload();
        assert!(server.accepts(1) && server.accepts(KEPT), "{text:?}");
    }
}

#[test]
fn a_file_that_is_slowly_written_again_in_place_keeps_its_last_key() {
    let server = Server::with(&format!("{}\n{}\n", hex(1), hex(KEPT)));
    let mut file = fs::File::create(server.path()).unwrap();
    // The line stays unfinished, or a writer that is held up would leave a whole, shorter file.
    file.write_all(format!("{}\nrole", hex(1)).as_bytes()).unwrap();
    let mut go_on = |_| {
        write!(file, " ").unwrap();
        thread::sleep(Duration::from_millis(5));
    };
    (0..200).for_each(&mut go_on);
    thread::scope(|scope| {
        let is_accepted = scope.spawn(|| server.accepts(KEPT));
        (0..).take_while(|_| !is_accepted.is_finished()).for_each(go_on);
        assert!(is_accepted.join().unwrap());
    });
}

#[test]
fn a_key_that_left_a_changing_file_is_back_once_the_file_is_as_before() {
    let whole = format!("{}\n{}\n", hex(REMOVED), hex(KEPT));
    let server = Server::with(&whole);
    for number in 0..200 {
        server.replace(format!("{}\n# edit {number}\n", hex(KEPT)));
        thread::sleep(Duration::from_millis(5));
    }
    server.replace(whole);
    eventually("it is accepted again", || server.accepts(REMOVED));
}

#[test]
fn a_file_that_hangs_holds_up_no_call() {
    let server = Server::with(&hex(KEPT));
    let pipe = server.folder.path().join("pipe");
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    fs::rename(pipe, server.path()).unwrap();
    // This returns once the endpoint is reading, and it then waits for bytes.
    let _writer = fs::File::options().write(true).open(server.path()).unwrap();
    let client = bind(builder().keys(Key::from([KEPT; 32])));
    thread::sleep(Duration::from_millis(1_100));
    thread::scope(|scope| {
        let is_accepted = scope.spawn(|| client.ping(server.endpoint.address(), "").wait().is_ok());
        let steps = (0..).take_while(|_| !is_accepted.is_finished());
        let steps = steps.inspect(|_| thread::sleep(Duration::from_millis(5))).count();
        assert!(is_accepted.join().unwrap() && steps < 70, "a ping took {steps} steps of 5 ms");
    });
}

#[test]
fn a_process_with_no_descriptor_left_follows_its_files_of_keys_and_of_members() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    lanebreak_test_support::in_own_process(|| {
        let server = Server::with(&format!("{}\n{}\n", hex(KEPT), hex(REMOVED)));
        let path = |name| server.folder.path().join(name);
        let (one, two) = ("127.0.0.1:7400".into(), "127.0.0.1:7400 127.0.0.2:7400".into());
        for (name, text) in [("new keys", hex(KEPT)), ("members", one), ("new members", two)] {
            fs::write(path(name), text).unwrap();
        }
        let service = lanebreak::Service::file(path("members")).unwrap();

        let usual = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: Some(8), ..usual }).unwrap();
        let taken = Vec::from_iter(std::iter::from_fn(|| fs::File::open("/dev/null").ok()));
        fs::rename(path("new keys"), server.path()).unwrap();
        fs::rename(path("new members"), path("members")).unwrap();
        let (tell, told) = std::sync::mpsc::channel();
        assert!(server.endpoint.reload_keys(move |result| tell.send(result).unwrap()));
        told.recv().unwrap().unwrap();
        eventually("the new member is known", || service.members().len() == 2);
        setrlimit(Resource::Nofile, usual).unwrap();
        drop(taken);
        assert_eq!([KEPT, REMOVED].map(|key| server.accepts(key)), [true, false]);
    });
}

#[test]
fn a_cut_file_removes_no_key_though_one_has_moved_up_or_an_error_follows() {
    let lines = |keys: &[u8]| String::from_iter(keys.iter().map(|&key| format!("role{key} {}\n", hex(key))));
    let server = Server::with(&lines(&[1, 2, 3, 4, 5]));
    for text in
        [lines(&[5, 1, 2]) + "role3 03", lines(&[5]) + "ro", lines(&[1, 2]) + "Error: the vault is sealed\n"]
    {
        server.replace(&text);
        server.reload();
        assert!((1..=5).all(|key| server.accepts(key)), "{text:?}");
    }
}

#[test]
fn a_file_whose_writer_rests_between_two_lines_keeps_its_later_keys() {
    let server = Server::with(&format!("{}\n{}\n", hex(1), hex(KEPT)));
    let mut file = fs::File::create(server.path()).unwrap();
    let [halfway, at_last] = [1, KEPT].map(|key| {
        file.write_all((hex(key) + "\n").as_bytes()).unwrap();
        server.reload();
        assert!(server.accepts(1));
        server.accepts(KEPT)
    });
    assert!(at_last);
    expect_failure("bug-a-key-file-that-rests-half-written-ends-calls", "shut out", || {
        assert!(halfway, "the later key was shut out")
    });
}

#[test]
fn a_whole_file_with_a_slip_loses_every_key_that_has_left_it() {
    let lines = |keys: &[u8]| String::from_iter(keys.iter().map(|&key| format!("role{key} {}\n", hex(key))));
    let slip = format!("new {}\n", &hex(9)[1..]);
    for (text, kept) in [
        (slip.clone() + &lines(&[3, 4]), &[3, 4][..]),
        (format!("web: {} // new\na note\n{}", hex(9), lines(&[3, 4])), &[3, 4]),
        (lines(&[1, 2]) + &slip, &[1, 2]),
        (lines(&[4, 3]) + &slip + &lines(&[1]), &[1, 3, 4]),
        (slip.clone() + lines(&[1, 2, 3]).trim_end(), &[1, 2, 3]),
        (format!("// {}; {}{}", lines(&[1]), lines(&[2]), lines(&[3, 4])), &[3, 4]),
        (format!("{}// {}", lines(&[1, 2, 3]), lines(&[4])), &[1, 2, 3]),
    ] {
        let server = Server::with(&lines(&[1, 2, 3, 4]));
        server.replace(&text);
        server.reload();
        assert_eq!(Vec::from_iter((1..=4).filter(|&key| server.accepts(key))), kept, "{text}");
    }
}

#[test]
fn files_of_keys_and_of_members_may_be_saved_as_utf16() {
    for order in [u16::to_le_bytes, u16::to_be_bytes] {
        let saved = |line: &str| Vec::from_iter(format!("\u{feff}{line}\r\n").encode_utf16().flat_map(order));
        let server = Server::with(&format!("{}\n{}\n", hex(KEPT), hex(REMOVED)));
        server.replace(saved(&hex(KEPT)));
        server.reload();
        assert_eq!([KEPT, REMOVED].map(|key| server.accepts(key)), [true, false]);
        let members = server.folder.path().join("members");
        fs::write(&members, saved("127.0.0.1:7400 127.0.0.2:7400")).unwrap();
        assert_eq!(lanebreak::Service::file(members).unwrap().members().len(), 2);
    }
}

#[test]
fn an_error_anywhere_in_a_cut_file_removes_no_key() {
    let lines = |keys: &[u8]| String::from_iter(keys.iter().map(|&key| format!("role{key} {}\n", hex(key))));
    let server = Server::with(&lines(&[1, 2, 3, 4]));
    for text in
        [format!("Error: sealed\n{}", lines(&[1, 2])), format!("{}bad digest {}\n", lines(&[1, 2]), hex(9))]
    {
        server.replace(&text);
        server.reload();
        assert!((1..=4).all(|key| server.accepts(key)), "{text:?}");
    }
}
