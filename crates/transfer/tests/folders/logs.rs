//! Folders with a file that keeps growing.

use std::io::Write;

use lanebreak_test_support::{in_own_network, skip};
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

fn has_the_model_and_whole_lines(copy: PathBuf, source: &Host) -> bool {
    let [mut copy, mut model] = [copy, source.path("model")].map(|folder| contents(&folder));
    let [copied, log] = [&mut copy, &mut model].map(|it| it.remove(Path::new("log")).flatten().unwrap());
    copy == model && log.starts_with(&copied) && copied.ends_with(b"\n")
}

#[test]
fn a_folder_with_a_live_log_is_copied_though_lines_come_meanwhile() {
    let (host, other) = (Host::slow_server(), Host::server(builder()));
    let log = host.path("model/log");
    amid_steady_writes(&log, b"line\n", |name| host.push(&other, "model", &format!("pushed/{name}")))
        .unwrap();
    amid_steady_writes(&log, b"line\n", |name| other.pull(&host, "model", name)).unwrap();
    for folder in [other.path("pushed"), other.path("")] {
        let name = names(&folder).into_iter().find(|name| name.starts_with("copy")).unwrap();
        assert!(has_the_model_and_whole_lines(folder.join(name), &host));
    }
}

#[test]
fn a_file_that_is_saved_by_appending_is_not_taken_for_a_log() {
    let (client, server) = (Host::client(), Host::server(builder()));
    for (name, chunk) in [("shard", b"\0\xff\n".to_vec()), ("table", b"1,2\n".to_vec())] {
        fs::create_dir(client.path(name)).unwrap();
        let path = client.path(name).join("growing");
        let result =
            amid_steady_writes(&path, &chunk, |to| client.push(&server, name, &format!("{name}/{to}")));
        assert!(matches!(result, Err(TransferError::Changed)), "{name}: {result:?}");
    }
}

#[test]
fn lines_that_are_added_once_make_a_new_version() {
    let (host, other) = (Host::slow_server(), Host::server(builder()));
    append(&host.path("model/index"), b"first\n");
    let (push, pull) = (host.push(&other, "model", "pushed/copy"), other.pull(&host, "model", "pulled"));
    has_begun(&push);
    append(&host.path("model/index"), b"last\n");
    let result = finish(push);
    assert!(matches!(result, Err(TransferError::Changed)), "{result:?}");
    finish(pull).unwrap();
    assert!(other.has("pulled", &contents(&host.path("model"))));
}

#[test]
#[allow(unsafe_code)]
fn on_an_overlay_a_log_has_to_settle_only_if_it_is_mapped() {
    in_own_network(|| {
        let (host, other) =
            (Host { root: TempDir::new_in("/var/tmp").unwrap(), ..Host::client() }, Host::server(builder()));
        let mount = "mkdir l u w model && mount -t overlay o -o lowerdir=l,upperdir=u,workdir=w model";
        if !sh(host.root.path(), mount) {
            return skip("it needs an overlay");
        }
        let log = host.path("model/log");
        amid_steady_writes(&log, b"line\n", |name| host.push(&other, "model", name)).unwrap();

        let began = Instant::now();
        append(&log, b"line\n");
        // SAFETY: the map is never read.
        let map = unsafe {
            memmap2::MmapMut::map_mut(&fs::File::options().read(true).write(true).open(&log).unwrap())
        };
        finish(host.endpoint.push(other.endpoint.address(), "log", Source::file(&log).unwrap())).unwrap();
        assert!(map.is_ok() && began.elapsed() > Duration::from_millis(4_500));

        let began = Instant::now();
        append(&host.path("model/table"), b"line\n");
        let table = Source::file(host.path("model/table")).unwrap();
        finish(host.endpoint.push(other.endpoint.address(), "table", table)).unwrap();
        assert!(began.elapsed() > Duration::from_millis(4_500));
        sh(host.root.path(), "umount -l model");
    });
}

#[test]
fn one_line_in_a_log_fails_no_push_and_leaves_a_running_pull_its_version() {
    let (host, other, late) = (Host::slow_server(), Host::server(builder()), Host::client());
    write(host.path("model/more"), 48 * MIB);
    append(&host.path("model/log"), b"first\n");
    let (push, pull) = (host.push(&other, "model", "pushed/copy"), other.pull(&host, "model", "pulled"));
    has_begun(&push);
    has_begun(&pull);
    append(&host.path("model/log"), b"next\n");
    finish(late.pull(&host, "model", "copy")).and(finish(push)).unwrap();
    assert_eq!(finish(pull).unwrap().resumed_bytes, 0, "it began again");
    assert!(late.has("copy", &contents(&host.path("model"))));
    assert!(has_the_model_and_whole_lines(other.path("pulled"), &host));
}

#[test]
fn a_folder_with_a_live_log_may_lose_a_file_during_a_pull() {
    let (client, server) = (Host::client(), Host::slow_server());
    let pull_and_prune = || {
        let pull = client.pull(&server, "model", "copy");
        has_begun(&pull);
        fs::remove_file(server.path("model/shard-3")).unwrap();
        pull
    };
    amid(|| append(&server.path("model/log"), b"line\n"), pull_and_prune).0.unwrap();
    assert!(has_the_model_and_whole_lines(client.path("copy"), &server));
}
