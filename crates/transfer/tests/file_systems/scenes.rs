//! Commits with rivals, pauses and kills on one real file system: `file-systems NAME TRUTH HOST HOST`.
//!
//! Each `HOST` is a mount of one folder with caches of its own, and `TRUTH` is that folder as its server has it.
//! No scene depends on how fast the machine is.

mod followed;
mod traced;

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::mem::MaybeUninit;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use lanebreak::{Endpoint, Key};
use lanebreak_test_support::expect_failure;
use lanebreak_transfer::{BuilderExt, EndpointExt, Folder, Source, Store, TransferError};
use memmap2::MmapMut;
use rustix::fs::OFlags;
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

use self::traced::Child;

/// A new folder that holds the file "a".
struct Site {
    truth: PathBuf,
    hosts: [PathBuf; 2],
    is_shared: bool,
}

fn main() {
    let [_, name, truth, one, other] = &Vec::from_iter(std::env::args())[..] else {
        panic!("see the top of this file")
    };
    let site = &|| {
        // Two runs that share a folder draw the same numbers, if they start in one tick of a coarse clock.
        let folder = format!("{}-{:x}", name.replace('.', "-"), fastrand::u64(..));
        let [truth, one, other] = [truth, one, other].map(|path| Path::new(path).join(&folder));
        fs::create_dir(&one).and_then(|()| fs::write(one.join("a"), "old")).unwrap();
        Site { is_shared: one != other, truth, hosts: [one, other] }
    };
    let run = |scene: &str, play: &dyn Fn()| {
        let began = Instant::now();
        play();
        println!("{name}: {scene} ({:.1} s)", began.elapsed().as_secs_f64());
    };
    run("a replaced name never vanishes", &|| name_never_vanishes(&site()));
    run("a key file that an editor has replaced is read anew", &|| edited_keys(&site()));
    run("a key file that was missing behind a link is read anew", &|| followed::keys_behind_a_link(&site()));
    run("a key file that is written in place is read anew", &|| followed::keys_written_in_place(&site()));
    run("a key file that the other host has replaced is read anew", &|| followed::keys_replaced(&site()));
    // This comes early, since a server that has recalled many delegations gives few for a minute.
    let private = site();
    let _reader = make_private(&private);
    run("a replacement keeps its rights", &|| rights_are_kept(&site()));
    run("a folder that is renamed in a commit keeps its old file", &|| renamed_folder(&site()));
    run("a dead host's turn is named", &|| dead_hosts_turn(&site()));
    run("a kill at any step needs no operator", &|| at_every_step(site, killed));
    run("a pause at any step loses no rival's file", &|| at_every_step(site, paused));
    run("rivals that are killed lose no count", &|| rivals_count(&site()));
    run("a rival's look at a draft leaves its host no stale copy", &|| looked_at_draft(&site()));
    run("a file that has grown since it was read is not sent in part", &|| grown_file(&site()));
    run("a patch that keeps the time is not replaced, and a link fails nothing", &|| patched_in_place(site));
    run("a late write to an overwritten draft changes nothing", &|| late_write(&site()));
    run("a file is pushed and pulled", &|| pushed_and_pulled(&site()));
    run("a pull has the mode that another host has given its file", &|| pulled_after_chmod(&private));
    run("a members file that was missing is read anew", &|| followed::missing_members(&site()));
    run("a file that a client has just closed can be sent from its server", &|| just_closed(&site()));
}

fn put(host: &Path, text: &str) -> io::Result<()> {
    let mut draft = Folder::open(host)?.draft("a", text.len() as u64)?;
    draft.write_at(0, text.as_bytes())?;
    draft.commit()
}

impl Site {
    fn contents(&self) -> String {
        fs::read_to_string(self.truth.join("a")).unwrap_or_else(|error| error.to_string())
    }

    fn hold(&self, step: Option<usize>) -> Option<Child> {
        Child::hold(step, || put(&self.hosts[0], "held"))
    }

    fn remove_the_turn(&self) {
        for entry in fs::read_dir(&self.truth).unwrap() {
            let _ = fs::remove_dir_all(entry.unwrap().path().join("turn"));
        }
    }
}

fn name_never_vanishes(site: &Site) {
    let watcher = inotify::init(CreateFlags::NONBLOCK).unwrap();
    inotify::add_watch(&watcher, &site.truth, WatchFlags::MOVED_FROM | WatchFlags::DELETE).unwrap();
    for (nth, host) in site.hosts.iter().cycle().take(4).enumerate() {
        put(host, &nth.to_string()).unwrap();
        assert_eq!(site.contents(), nth.to_string());
    }
    let mut buffer = [MaybeUninit::uninit(); 4_096];
    let mut events = inotify::Reader::new(watcher, &mut buffer);
    while let Ok(event) = events.next() {
        assert_ne!(event.file_name(), Some(c"a"), "the name has vanished");
    }
    assert_eq!(fs::read_dir(&site.truth).unwrap().count(), 1, "something is left");
}

/// The editor keeps the old file under another name.
fn edited_keys(site: &Site) {
    for byte in 1..=3 {
        let (path, key) = (site.truth.join("a"), Key::from([byte; 32]));
        let changed_at = || fs::metadata(&site.truth).unwrap().modified().unwrap();
        let before = changed_at();
        // NFS 3 tells a folder's change by a coarse time.
        for backup in (0..).take_while(|_| changed_at() == before) {
            fs::rename(&path, site.truth.join(format!("{byte}.{backup}"))).unwrap();
            fs::write(&path, key.to_hex()).unwrap();
        }
        let read = lanebreak::read_keys(site.hosts[1].join("a")).unwrap();
        assert_eq!(read.fingerprints(), lanebreak::Keys::from(key).fingerprints());
    }
}

fn rights_are_kept(site: &Site) {
    let path = site.truth.join("a");
    fs::set_permissions(&path, PermissionsExt::from_mode(0o644)).unwrap();
    let _ = chown(&path, Some(7), Some(8));
    // All may read it but user 9. Not every file system has ACLs.
    let entries: [[u16; 4]; 5] =
        [[1, 6, !0, !0], [2, 0, 9, 0], [4, 4, !0, !0], [16, 4, !0, !0], [32, 4, !0, !0]];
    let acl = Vec::from_iter([2, 0].iter().chain(entries.as_flattened()).flat_map(|word| word.to_le_bytes()));
    let _ = rustix::fs::setxattr(&path, "system.posix_acl_access", &acl, rustix::fs::XattrFlags::empty());
    let rights = || {
        let (facts, mut acl) = (fs::metadata(&path).unwrap(), [0; 64]);
        let _ = rustix::fs::getxattr(&path, "system.posix_acl_access", &mut acl);
        (facts.uid(), facts.gid(), facts.mode(), acl)
    };
    let before = rights();
    put(&site.hosts[1], "new").unwrap();
    assert_eq!(rights(), before);
    fs::set_permissions(&path, PermissionsExt::from_mode(0o600)).unwrap();
    put(&site.hosts[1], "newer").unwrap();
    assert_eq!(rights().2 & 0o777, 0o600);
}

fn renamed_folder(site: &Site) {
    let (held, archive) = (site.hold(None).unwrap(), site.truth.with_extension("archive"));
    fs::rename(&site.truth, &archive).unwrap();
    assert!(!held.finish(), "it was confirmed");
    let files =
        Vec::from_iter(fs::read_dir(archive).unwrap().flat_map(|entry| fs::read_to_string(entry?.path())));
    assert!(files.contains(&"old".into()), "{files:?}");
}

fn dead_hosts_turn(site: &Site) {
    site.hold(None).unwrap().kill();
    if site.is_shared {
        let error = put(&site.hosts[1], "second").unwrap_err().to_string();
        assert!(error.contains("if that host is down"), "{error}");
        fs::remove_dir_all(site.hosts[1].join(error.rsplit(' ').next().unwrap())).unwrap();
    }
    put(&site.hosts[1], "second").unwrap();
    assert_eq!(site.contents(), "second");
}

fn at_every_step(new_site: &dyn Fn() -> Site, scene: fn(&Site, Child, usize)) {
    for step in 0.. {
        let site = new_site();
        let Some(held) = site.hold(Some(step)) else { return assert!(step > 8, "it has only {step} steps") };
        scene(&site, held, step);
    }
}

fn killed(site: &Site, held: Child, step: usize) {
    held.kill();
    assert!(["old", "held"].contains(&&*site.contents()), "at step {step}: {}", site.contents());
    put(&site.hosts[0], "second").unwrap_or_else(|error| panic!("at step {step}: {error}"));
    assert_eq!(site.contents(), "second", "at step {step}");
}

/// A reader on the paused host makes the client of NFS move the rival's file away before it renames.
fn paused(site: &Site, held: Child, step: usize) {
    site.remove_the_turn();
    let rival = put(&site.hosts[1], "rival");
    let is_kept_out = rival.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock);
    assert!(rival.is_ok() || is_kept_out, "at step {step}: {rival:?}");
    let _ = Folder::open(&site.hosts[0]).and_then(|folder| folder.version("a"));
    let reader = File::open(site.hosts[0].join("a")).unwrap();
    let is_confirmed = held.finish();
    drop(reader);
    assert!(rival.is_ok() || is_confirmed, "at step {step} neither has committed");
    assert_eq!(site.contents(), if rival.is_ok() { "rival" } else { "held" }, "at step {step}");
}

/// Reads "a", which must be 512 equal records. If it is not, a read past the cache tells whether the server has the same.
fn read_whole(host: &Path) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes) = (File::open(host.join("a"))?, Vec::new());
    file.read_to_end(&mut bytes)?;
    if bytes.len() == 8_192 && bytes.chunks(16).all(|record| record == &bytes[..16]) {
        return Ok(bytes);
    }
    let mut direct = MmapMut::map_anon(16_384)?;
    let _ = rustix::fs::fcntl_setfl(&file, OFlags::DIRECT);
    let stored = file.read_at(&mut direct, 0).map(|length| runs(&direct[..length]));
    panic!("{} has a mix: {}. Past the cache it is {stored:?}", host.display(), runs(&bytes));
}

/// Such as "8192 bytes, 256 of 07..., 256 of 00...".
fn runs(bytes: &[u8]) -> String {
    let records = Vec::from_iter(bytes.chunks(16));
    let runs = records.chunk_by(PartialEq::eq).map(|run| format!(", {} of {:02x?}", run.len(), run[0]));
    format!("{} bytes{}", bytes.len(), String::from_iter(runs))
}

/// Adds one to the count in "a", whose two halves must agree.
fn add(host: &Path) -> io::Result<u64> {
    let folder = Folder::open(host)?;
    let mut draft = folder.draft("a", 8_192)?;
    folder.version("a")?;
    let old = read_whole(host)?;
    let count = u64::from_le_bytes(old[..8].try_into().unwrap()) + 1;
    let half = [count, fastrand::u64(..)].map(u64::to_le_bytes).as_flattened().repeat(256);
    draft.write_at(0, &half).and_then(|()| draft.write_at(4_096, &half))?;
    draft.commit().map(|()| count)
}

/// A count that is confirmed twice is a commit that was lost.
fn rivals_count(site: &Site) {
    fs::write(site.hosts[0].join("a"), [0; 8_192]).unwrap();
    let (counts, writer) = io::pipe().unwrap();
    let hosts = [&site.hosts[0], &site.hosts[1], &site.truth];
    let start = |host: &Path, seed| {
        Child::start(|| {
            fastrand::seed(seed);
            loop {
                let began = Instant::now();
                if let Ok(count) = add(host) {
                    (&writer).write_all(format!("{count}\n").as_bytes())?;
                }
                // Each rests for about as long as a slow rival takes, so that all of them win at times.
                let pace = began.elapsed().clamp(Duration::from_millis(100), Duration::from_millis(500));
                std::thread::sleep(pace.mul_f64(3.0 * fastrand::f64()));
            }
        })
    };
    let mut rivals = Vec::from_iter(hosts.map(|host| start(host, fastrand::u64(..))));
    let mut confirmed = Vec::new();
    for line in BufReader::new(counts).lines().take(18) {
        let count: u64 = line.unwrap().parse().unwrap();
        assert!(!confirmed.contains(&count), "{count} is confirmed twice");
        confirmed.push(count);
        std::thread::sleep(Duration::from_millis(fastrand::u64(..100)));
        let victim = confirmed.len() % hosts.len();
        rivals.remove(victim).kill();
        rivals.insert(victim, start(hosts[victim], fastrand::u64(..)));
    }
    rivals.into_iter().for_each(Child::kill);
    let last = hosts.iter().cycle().take(6).find_map(|host| add(host).ok()).expect("no host can commit");
    assert!(confirmed.iter().all(|count| *count < last), "the count has gone back to {last}");
}

/// On NFS 4 a reader may get a delegation, and then trusts its cache.
fn looked_at_draft(site: &Site) {
    let mut draft = Folder::open(&site.hosts[0]).unwrap().draft("a", 3).unwrap();
    drop(Folder::open(&site.hosts[1]).unwrap().draft("a", 3));
    draft.write_at(0, b"new").and_then(|()| draft.commit()).unwrap();
    Folder::open(&site.hosts[1]).unwrap().version("a").unwrap();
    assert_eq!(fs::read_to_string(site.hosts[1].join("a")).unwrap(), "new");
}

/// Where the reader's mount goes on showing the old length, the file must be refused.
fn grown_file(site: &Site) {
    let [written, read] = site.hosts.each_ref().map(|host| host.join("a"));
    fs::read(&read).unwrap();
    fs::write(written, "new and longer").unwrap();
    let source = Source::file(&read);
    assert_eq!(source.is_ok(), fs::read(read).unwrap() == b"new and longer", "{source:?}");
}

/// The other host changes the old file while this one has a draft.
fn patched_in_place(new_site: &dyn Fn() -> Site) {
    for is_patched in [false, true] {
        let site = new_site();
        // 9P may drop the nanoseconds of a time that is set.
        let time = UNIX_EPOCH + Duration::from_secs(1);
        File::open(site.truth.join("a")).and_then(|old| old.set_modified(time)).unwrap();
        let mut draft = Folder::open(&site.hosts[0]).unwrap().draft("a", 3).unwrap();
        draft.write_at(0, b"new").unwrap();
        let old = File::options().write(true).open(site.hosts[1].join("a")).unwrap();
        if is_patched {
            old.write_all_at(b"odd", 0).and_then(|()| old.sync_all()).unwrap();
        }
        old.set_modified(time).unwrap();
        drop(old);
        fs::hard_link(site.hosts[1].join("a"), site.hosts[1].join("backup")).unwrap();
        let result = draft.commit();
        assert_eq!(site.contents(), if is_patched { "odd" } else { "new" }, "{result:?}");
    }
}

/// The other mount stands for a clone of this host. It keeps the draft open, and repeats the first write after the commit.
fn late_write(site: &Site) {
    let mut draft = Folder::open(&site.hosts[0]).unwrap().draft("a", 3).unwrap();
    draft.write_at(0, b"one").unwrap();
    let within = |path: PathBuf| fs::read_dir(path).into_iter().flatten().map(|entry| entry.unwrap().path());
    let path = within(site.hosts[1].clone()).flat_map(within).flat_map(within).next().unwrap();
    let clone = site.is_shared.then(|| File::options().write(true).open(path).unwrap());
    draft.write_at(0, b"two").and_then(|()| draft.commit()).unwrap();
    // The server may refuse it, since that file has been removed.
    let _ = clone.map(|clone| clone.write_all_at(b"one", 0).and_then(|()| clone.sync_all()));
    assert_eq!(site.contents(), "two");
}

fn pushed_and_pulled(site: &Site) {
    let (key, [one, other]) = (Key::generate(), &site.hosts);
    let server =
        Endpoint::builder().keys(key.clone()).serve(Folder::open(one).unwrap()).bind("127.0.0.1:0").unwrap();
    let client = Endpoint::builder().keys(key).bind("127.0.0.1:0").unwrap();
    let sent = Vec::from_iter((0..200_000).map(|_| fastrand::u8(..)));
    fs::write(other.join("source"), &sent).unwrap();
    finish(client.push(server.address(), "a", Source::file(other.join("source")).unwrap()));
    finish(client.pull_to_file(server.address(), "a", other.join("copy")));
    assert!(fs::read(site.truth.join("copy")).unwrap() == sent);
}

/// NFS 3 has no close, so its server keeps a file open after a client's last write.
fn just_closed(site: &Site) {
    fs::write(site.hosts[0].join("new"), "whole").unwrap();
    Source::file(site.truth.join("new")).unwrap();
}

fn finish(mut transfer: lanebreak_transfer::Transfer<()>) {
    loop {
        match transfer.wait() {
            Err(TransferError::Silent { .. } | TransferError::Stalled { .. }) => transfer.resume(),
            result => return result.unwrap(),
        }
    }
}

/// Makes a file private through one host, while the other has it open. On NFS 4 that reader gets a delegation, which a change by the
/// same machine does not end.
fn make_private(site: &Site) -> File {
    let path = site.truth.join("file");
    fs::write(&path, "secret")
        .and_then(|()| fs::set_permissions(&path, PermissionsExt::from_mode(0o644)))
        .unwrap();
    let reader = File::open(site.hosts[1].join("file")).unwrap();
    fs::set_permissions(site.hosts[0].join("file"), PermissionsExt::from_mode(0o600)).unwrap();
    reader
}

fn pulled_after_chmod(site: &Site) {
    let (key, other) = (Key::generate(), &site.hosts[1]);
    let mode_of = |path: PathBuf| path.metadata().unwrap().mode() & 0o777;
    let server = Endpoint::builder()
        .keys(key.clone())
        .serve(Folder::open(other).unwrap())
        .bind("127.0.0.1:0")
        .unwrap();
    let client = Endpoint::builder().keys(key).bind("127.0.0.1:0").unwrap();
    finish(client.pull_to_file(server.address(), "file", site.truth.join("copy")));
    let is_private = || assert!(mode_of(site.truth.join("copy")) == 0o600, "others may read the copy");
    // The pull has asked the server for the file's attributes, so only a delegation can have kept the former ones.
    if mode_of(other.join("file")) == 0o644 {
        expect_failure(
            "bug-an-export-that-is-mounted-twice-keeps-old-attributes",
            "others may read",
            is_private,
        );
    } else {
        is_private();
    }
}
