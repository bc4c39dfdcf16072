//! Folders with a file that keeps growing. No name makes that anything but a change.

use std::io::Write;

use lanebreak_test_support::{expect_failure, in_own_network, skip};
use lanebreak_transfer::Source;

use super::*;

fn append(path: &Path, bytes: &[u8]) {
    fs::File::options().create(true).append(true).open(path).unwrap().write_all(bytes).unwrap();
}

/// Runs `write` five times a second until `copy` ends. Also gives whether the host kept that up.
fn amid<T>(write: impl Fn(), copy: impl FnOnce() -> Transfer<T>) -> (Result<(), TransferError>, bool) {
    let write = || (Instant::now(), write()).0;
    let (mut written_at, mut copy, mut is_steady) = (write(), copy(), true);
    loop {
        let result = lanebreak::block_for(std::pin::Pin::new(&mut copy), Duration::from_millis(200));
        is_steady &= std::mem::replace(&mut written_at, write()).elapsed() < Duration::from_millis(900);
        if let Some(result) = result {
            return (result.map(drop), is_steady);
        }
    }
}

/// The result of a copy during which `path` never rested. Each try is given a new name to copy to.
pub fn amid_steady_writes<T>(
    path: &Path,
    bytes: &[u8],
    copy: impl Fn(&str) -> Transfer<T>,
) -> Result<(), TransferError> {
    let mut tries = (0..20).map(|nth| amid(|| append(path, bytes), || copy(&format!("copy-{nth}"))));
    tries.find(|(_, is_steady)| *is_steady).expect("it was never written steadily").0
}

/// Whether the one copy in `folder` has them.
fn has_the_model_and_whole_lines(folder: &Path, source: &Host) -> bool {
    let copy = folder.join(names(folder).into_iter().rfind(|name| name.starts_with("copy")).unwrap());
    let [mut copy, mut model] = [copy, source.path("model")].map(|folder| contents(&folder));
    let [copied, log] = [&mut copy, &mut model].map(|it| it.remove(Path::new("log")).flatten().unwrap());
    copy == model && log.starts_with(&copied) && copied.ends_with(b"\n")
}

#[test]
fn a_folder_with_a_live_log_is_pulled_though_lines_come_meanwhile() {
    let (host, other) = (Host::slow_server(), Host::client());
    let result =
        amid_steady_writes(&host.path("model/log"), b"line\n", |name| other.pull(&host, "model", name));
    // Either end may be the first to give up.
    let result = result.map_err(|error| match error {
        TransferError::Refused { reason, .. } if reason.contains("keeps changing") => TransferError::Changed,
        other => other,
    });
    assert!(matches!(result, Ok(()) | Err(TransferError::Changed)), "{result:?}");
    assert!(result.is_err() || has_the_model_and_whole_lines(&other.path(""), &host));
    expect_failure("bug-a-folder-that-never-rests-cannot-be-copied", "Changed", || result.unwrap());
    finish(other.pull(&host, "model", "at rest")).unwrap();
    assert!(other.has("at rest", &contents(&host.path("model"))));
}

/// The next test does the very same to a folder, and demands the opposite.
#[test]
fn a_folder_with_a_live_log_is_copied_though_lines_come_meanwhile() {
    let (host, other) = (Host::slow_server(), Host::server(builder()));
    let result =
        amid_steady_writes(&host.path("model/log"), b"line\n", |name| host.push(&other, "model", name));
    assert!(matches!(result, Ok(()) | Err(TransferError::Changed)), "{result:?}");
    assert!(result.is_err() || has_the_model_and_whole_lines(&other.path(""), &host));
    expect_failure("bug-a-folder-that-never-rests-cannot-be-copied", "Changed", || result.unwrap());
    finish(host.push(&other, "model", "at rest")).unwrap();
    assert!(other.has("at rest", &contents(&host.path("model"))));
}

#[test]
fn a_file_that_is_saved_by_appending_is_not_taken_for_a_log() {
    let (client, server) = (Host::client(), Host::server(builder()));
    for (name, file, chunk) in [
        ("shard", "growing", &b"\0\xff\n"[..]),
        ("table", "growing", b"1,2\n"),
        ("results", "metrics.csv", b"1,2\n"),
        ("run", "log", b"line\n"),
    ] {
        fs::create_dir(client.path(name)).unwrap();
        let path = client.path(name).join(file);
        let result =
            amid_steady_writes(&path, chunk, |to| client.push(&server, name, &format!("{name}/{to}")));
        assert!(matches!(result, Err(TransferError::Changed)), "{name}: {result:?}");
    }
}

fn is_a_new_version(name: &str, change: impl FnOnce(&Path)) {
    let (host, other) = (Host::slow_server(), Host::server(builder()));
    append(&host.path(name), b"first\n");
    let (mut push, mut pull) =
        (host.push(&other, "model", "pushed/copy"), other.pull(&host, "model", "pulled"));
    has_begun(&push);
    push.cancel();
    push.wait().unwrap_err();
    has_begun(&pull);
    change(&host.path(name));
    push.resume();
    let result = finish(push);
    assert!(matches!(result, Err(TransferError::Changed)), "{result:?}");
    pull.wait().unwrap();
    assert!(other.has("pulled", &contents(&host.path("model"))));
}

#[test]
fn lines_that_are_added_once_make_a_new_version() {
    for name in ["model/index", "model/log"] {
        is_a_new_version(name, |path| append(path, b"last\n"));
    }
}

#[test]
fn lines_that_are_added_once_fail_a_push_that_is_running() {
    for name in ["model/index", "model/log"] {
        let (host, other) = (Host::slow_server(), Host::server(builder()));
        // The push needs two seconds of its link, so it is still running after a stall of the machine.
        write(host.path("model/more"), 24 * MIB);
        append(&host.path(name), b"first\n");
        let push = host.push(&other, "model", "pushed/copy");
        has_begun(&push);
        append(&host.path(name), b"last\n");
        let result = finish(push);
        assert!(matches!(result, Err(TransferError::Changed)), "{name}: {result:?}");
    }
}

#[test]
fn a_file_with_a_logs_name_that_is_replaced_by_a_longer_one_makes_a_new_version() {
    is_a_new_version("model/metrics.json", |path| {
        assert!(sh(path.parent().unwrap(), "echo other and longer > ../next && mv ../next metrics.json"));
    });
}

/// Its `model` is an overlay.
fn host_with_an_overlay() -> Option<Host> {
    let host = Host { root: TempDir::new_in("/var/tmp").unwrap(), ..Host::client() };
    let mount = "mkdir l u w model && mount -t overlay o -o lowerdir=l,upperdir=u,workdir=w model";
    if !sh(host.root.path(), mount) {
        skip("it needs an overlay");
        return None;
    }
    Some(host)
}

#[test]
fn a_live_log_on_an_overlay_is_pushed_by_itself() {
    in_own_network(|| {
        let (Some(host), other) = (host_with_an_overlay(), Host::server(builder())) else { return };
        let log = host.path("model/log");
        let result = amid_steady_writes(&log, b"line\n", |name| {
            host.endpoint.push(other.endpoint.address(), name, Source::file(&log).unwrap())
        });
        sh(host.root.path(), "umount -l model");
        expect_failure("bug-a-folder-that-never-rests-cannot-be-copied", "Changed", || result.unwrap());
    });
}

/// A process that the sender cannot see may have it mapped.
#[test]
fn on_an_overlay_a_file_has_to_settle_whatever_its_name() {
    in_own_network(|| {
        let (Some(host), other) = (host_with_an_overlay(), Host::server(builder())) else { return };
        for name in ["model/log", "model/table"] {
            let began = Instant::now();
            append(&host.path(name), b"line\n");
            finish(host.endpoint.push(
                other.endpoint.address(),
                name,
                Source::file(host.path(name)).unwrap(),
            ))
            .unwrap();
            assert!(began.elapsed() > Duration::from_millis(4_500), "{name}");
        }
        sh(host.root.path(), "umount -l model");
    });
}
