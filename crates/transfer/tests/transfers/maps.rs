//! Sources that have a writer. The worst goes back and forth between two versions through a memory map, and keeps its times.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::sync::{Arc, Mutex};

use lanebreak_test_support::{expect_failure, in_own_network, in_own_process, skip};
use memmap2::MmapMut;
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule,
};
use tempfile::NamedTempFile;

use crate::remote_file::RemoteFile;
use crate::*;

/// Each half is longer than all the pieces that are under way at once.
const LENGTH: usize = 40 * MB;

/// A store or a draft that gives the file one version while its first half is asked about, and another for the second.
struct Flipping<T>(Arc<Mutex<dyn FnMut(u8) + Send>>, T);

impl<T> Flipping<T> {
    fn flip_for(&self, offset: u64) {
        self.0.lock().unwrap()(if offset < LENGTH as u64 / 2 { 1 } else { 2 });
    }
}

impl Store for Flipping<MemoryStore> {
    fn source(&self, name: &str) -> io::Result<Source> {
        self.1.source(name)
    }

    fn draft(&self, name: &str, length: u64) -> io::Result<Box<dyn Draft>> {
        Ok(Box::new(Flipping(self.0.clone(), self.1.draft(name, length)?)))
    }
}

impl Draft for Flipping<Box<dyn Draft>> {
    fn held(&self) -> u64 {
        self.1.held()
    }

    fn read_at(&mut self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.flip_for(offset);
        self.1.read_at(offset, into)
    }

    fn write_at(&mut self, offset: u64, piece: &[u8]) -> io::Result<()> {
        self.flip_for(offset);
        self.1.write_at(offset, piece)
    }

    fn commit(self: Box<Self>) -> io::Result<()> {
        self.1.commit()
    }
}

fn file_in(folder: &Path) -> NamedTempFile {
    let file = NamedTempFile::new_in(folder).unwrap();
    file.as_file().set_len(LENGTH as u64).unwrap();
    file
}

/// What gives both ends of the file a version.
#[allow(unsafe_code)]
fn through_a_map(file: &File) -> impl FnMut(u8) + Send + use<> {
    // SAFETY: nothing else writes to the file, or shortens it.
    let mut map = unsafe { MmapMut::map_mut(file) }.unwrap();
    move |version| (map[0], map[LENGTH - 1]) = (version, version)
}

/// Pushes such a file from `folder`. Only the map is left of its writer, which is the hardest for a lease to see.
fn push_from(folder: &Path) {
    let (file, path) = file_in(folder).into_parts();
    let flip = through_a_map(&file);
    drop(file);
    push_flipping(&path, flip);
}

fn push_flipping(file: &Path, flip: impl FnMut(u8) + Send + 'static) {
    assert!(!is_delivered_as_a_mix(file, flip), "it is a mix");
}

fn is_delivered_as_a_mix(file: &Path, flip: impl FnMut(u8) + Send + 'static) -> bool {
    let store = store();
    let flipping = Flipping(Arc::new(Mutex::new(flip)), store.clone());
    flipping.flip_for(0);
    let server = serve(flipping);
    let result = push(file, &server);
    assert!(
        matches!(result, Ok(()) | Err(TransferError::Changed)) || is_refused(&result, "open to write"),
        "{result:?}"
    );
    store.get("a").is_some_and(|object| object[0] != object[LENGTH - 1])
}

fn push(file: &Path, server: &Endpoint) -> Result<(), TransferError> {
    bind(builder()).push(server.address(), "a", Source::file(file)?).wait()
}

fn is_refused(result: &Result<(), TransferError>, reason: &str) -> bool {
    result.as_ref().is_err_and(|error| error.to_string().contains(reason))
}

#[test]
fn a_file_that_is_changed_and_changed_back_through_a_map_is_not_delivered_as_a_mix() {
    push_from(Path::new("/dev/shm"));
}

/// Opens the file for each change, and reads before it writes. On tmpfs that moves no time.
#[allow(unsafe_code)]
fn through_a_new_map(path: &Path) -> impl FnMut(u8) + Send + use<> {
    let path = path.to_owned();
    move |version| {
        let file = File::options().read(true).write(true).open(&path).unwrap();
        // SAFETY: nothing else writes to the file, or shortens it.
        let mut map = unsafe { MmapMut::map_mut(&file) }.unwrap();
        std::hint::black_box((map[0], map[LENGTH - 1]));
        (map[0], map[LENGTH - 1]) = (version, version);
    }
}

#[test]
fn a_file_in_memory_that_is_mapped_only_between_its_pieces_is_not_delivered_as_a_mix() {
    let path = file_in(Path::new("/dev/shm")).into_temp_path();
    push_flipping(&path, through_a_new_map(&path));
}

#[test]
fn pulls_of_one_file_in_memory_at_once_do_not_take_each_others_lease_for_a_change() {
    let path = file_in(Path::new("/dev/shm")).into_temp_path();
    let (name, client) = (path.file_name().unwrap().to_str().unwrap(), bind(builder()));
    let server = serve(Folder::open("/dev/shm").unwrap());
    for mut pull in [(); 4].map(|()| client.pull(server.address(), name)) {
        assert_eq!(pull.wait().unwrap().len(), LENGTH);
        assert_eq!(pull.progress().resumed_bytes, 0, "it began again");
    }
}

/// An overlay's lease does not show a map whose descriptor is closed, and tmpfs writes nothing back.
#[test]
fn a_file_on_an_overlay_over_tmpfs_is_refused() {
    on_an_overlay(
        || TempDir::new_in("/dev/shm").ok(),
        "rw",
        |overlay| {
            let results = push_and_pull(&file_in(overlay).into_temp_path());
            assert!(results.iter().all(|result| is_refused(result, "from a disk")), "{results:?}");
        },
    );
}

/// The kernel does not count the descriptor that made such a file as a writer, so it grants a lease.
#[test]
fn a_memfd_is_sent_only_once_it_is_sealed_against_writes() {
    use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
    in_own_process(|| {
        let file = File::from(memfd_create("a", MemfdFlags::ALLOW_SEALING).unwrap());
        file.set_len(LENGTH as u64).unwrap();
        let path = PathBuf::from(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&file)));
        let result = push(&path, &serve(store()));
        assert!(is_refused(&result, "F_SEAL_WRITE"), "{result:?}");
        fcntl_add_seals(&file, SealFlags::WRITE).unwrap();
        push(&path, &serve(store())).unwrap();
    });
}

/// In a process of its own, since a child that another test starts would hold the writer's descriptor for a moment.
#[test]
fn a_file_that_is_open_to_write_is_refused_and_one_that_is_closed_in_a_moment_is_sent() {
    in_own_process(|| {
        for folder in ["/dev/shm", env!("CARGO_TARGET_TMPDIR")] {
            let (writer, path) = file_in(Path::new(folder)).into_parts();
            assert!(push_and_pull(&path).iter().all(|result| is_refused(result, "close it")));
            let closing = std::thread::spawn(move || {
                std::thread::sleep(Duration::from_millis(50));
                writer.write_all_at(b"the rest", LENGTH as u64).unwrap();
            });
            push_and_pull(&path).into_iter().for_each(Result::unwrap);
            closing.join().unwrap();
        }
    });
}

/// The kernel would hold the writer for 45 s, and its usual signal would end this process.
#[test]
fn a_writer_that_meets_a_lease_goes_on_at_once_and_no_signal_reaches_the_program() {
    in_own_process(|| {
        let (path, began) = (NamedTempFile::new().unwrap().into_temp_path(), Instant::now());
        for _ in 0..40 {
            let source = Source::file(&path).unwrap();
            drop(File::options().write(true).open(&path).unwrap());
            assert!(began.elapsed() < Duration::from_secs(30), "writers wait");
            drop(source);
        }
    });
}

#[test]
fn a_child_of_fork_takes_leases_of_its_own_and_leaves_its_parents_alone() {
    in_own_process(|| {
        let [first, second] = [(); 2].map(|()| NamedTempFile::new().unwrap().into_temp_path());
        let mut source = Some(Source::file(&first).unwrap());
        assert!(lanebreak_test_support::forked_child_finishes(|| {
            drop(source.take());
            let _own = Source::file(&second).unwrap();
            fs::write(&second, "new").unwrap();
        }));
        let server = serve(store());
        bind(builder()).push(server.address(), "a", source.unwrap()).wait().unwrap();
    });
}

/// Only a file's owner gets a lease.
#[test]
#[allow(unsafe_code)]
fn another_users_file_is_sent_from_a_disk_but_not_as_a_mix_and_is_refused_in_shared_memory() {
    in_own_process(|| {
        let Some(folder) = folder_on_disk() else { return };
        let [on_disk, in_memory] = [folder.path(), Path::new("/dev/shm")].map(file_in);
        for path in [folder.path(), on_disk.path(), in_memory.path()] {
            fs::set_permissions(path, std::os::unix::fs::PermissionsExt::from_mode(0o755)).unwrap();
        }
        std::env::set_current_dir(&folder).unwrap();
        let name = Path::new(on_disk.path().file_name().unwrap());
        // SAFETY: it takes no pointer.
        let act_as = |user| unsafe { libc::seteuid(user) == 0 };
        if !act_as(65_534) {
            return skip("it needs root");
        }
        push_flipping(name, through_a_map(on_disk.as_file()));
        let results = [name, in_memory.path()].map(|path| push(path, &serve(store())));
        act_as(0);
        assert!(results[0].is_ok() && is_refused(&results[1], "as its owner"), "{results:?}");
    });
}

#[test]
fn a_file_on_disk_that_is_changed_and_changed_back_through_a_map_is_not_delivered_as_a_mix() {
    if let Some(folder) = folder_on_disk() {
        push_from(folder.path());
    }
}

/// As are the files of a container.
#[test]
fn a_file_on_an_overlay_that_is_changed_and_changed_back_through_a_map_is_not_delivered_as_a_mix() {
    on_an_overlay(folder_on_disk, "rw", push_from);
}

/// It skips every sync, and says that it has made it.
#[test]
fn a_volatile_overlay_delivers_files_at_rest_and_no_mix() {
    on_an_overlay(folder_on_disk, "volatile", delivers_files_at_rest_and_no_mix);
}

fn on_an_overlay(beneath: fn() -> Option<TempDir>, option: &str, test: fn(&Path)) {
    in_own_network(|| {
        let Some(folder) = beneath() else { return };
        let sh = |line: &str| {
            Command::new("sh").args(["-c", line]).current_dir(&folder).status().unwrap().success()
        };
        let options = format!("{option},lowerdir=l,upperdir=u,workdir=w");
        if !sh(&format!("mkdir l u w all && mount -t overlay overlay -o {options} all")) {
            return skip("it needs overlayfs");
        }
        let result = std::panic::catch_unwind(|| test(&folder.path().join("all")));
        sh("umount --lazy all");
        result.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    });
}

fn delivers_files_at_rest_and_no_mix(folder: &Path) {
    push_from(folder);
    let (file, path) = file_in(folder).into_parts();
    file.write_all_at(&object(LENGTH, 1), 1).unwrap();
    through_a_map(&file)(1);
    drop(file);
    for result in push_and_pull(&path) {
        result.unwrap();
    }
}

/// What arrives must be the file.
fn push_and_pull(file: &Path) -> [Result<(), TransferError>; 2] {
    let (store, client, name) = (store(), bind(builder()), file.file_name().unwrap().to_str().unwrap());
    let (to, from) = (serve(store.clone()), serve(Folder::open(file.parent().unwrap()).unwrap()));
    [push(file, &to).map(|()| store.get("a").unwrap()), client.pull(from.address(), name).wait()]
        .map(|result| result.map(|object| assert!(object == fs::read(file).unwrap())))
}

/// What a sandbox can take away.
#[derive(Clone, Copy)]
enum Calls {
    Syncs,
    DirectReads,
    Advice,
    Leases,
}

/// Runs a test in a folder on disk, and in a process in which those calls do nothing but give `errno`.
fn in_a_sandbox(without: &[Calls], errno: i32, test: fn(&Path)) {
    let only_if = |argument, comparison, value| {
        let condition = SeccompCondition::new(argument, SeccompCmpArgLen::Dword, comparison, value);
        vec![SeccompRule::new(vec![condition.unwrap()]).unwrap()]
    };
    let direct = libc::O_DIRECT as u64;
    let rules = without.iter().flat_map(|calls| match calls {
        Calls::Syncs => [libc::SYS_sync_file_range, libc::SYS_fdatasync, libc::SYS_fsync, libc::SYS_msync]
            .map(|call| (call, Vec::new()))
            .into(),
        Calls::DirectReads => vec![(libc::SYS_openat, only_if(2, SeccompCmpOp::MaskedEq(direct), direct))],
        Calls::Leases => vec![(libc::SYS_fcntl, only_if(1, SeccompCmpOp::Eq, libc::F_SETLEASE as _))],
        Calls::Advice => vec![(libc::SYS_fadvise64, Vec::new())],
    });
    let (answer, architecture) = (SeccompAction::Errno(errno as u32), std::env::consts::ARCH.try_into());
    let filter = SeccompFilter::new(rules.collect(), SeccompAction::Allow, answer, architecture.unwrap());
    in_own_process(|| {
        let Some(folder) = folder_on_disk() else { return };
        match seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()) {
            Ok(()) => test(folder.path()),
            Err(_) => skip("it needs seccomp"),
        }
    });
}

#[test]
fn a_sandbox_that_forbids_syncs_delivers_files_at_rest_and_no_mix() {
    in_a_sandbox(&[Calls::Leases, Calls::Syncs], libc::EPERM, delivers_files_at_rest_and_no_mix);
}

/// As `systemd-nspawn --suppress-sync` does.
#[test]
fn a_sandbox_that_only_pretends_to_sync_delivers_files_at_rest_and_no_mix() {
    in_a_sandbox(&[Calls::Syncs, Calls::Advice], 0, delivers_files_at_rest_and_no_mix);
}

#[test]
fn a_sandbox_that_leaves_only_direct_reads_delivers_files_at_rest_and_no_mix() {
    let without = [Calls::Leases, Calls::Syncs, Calls::Advice];
    in_a_sandbox(&without, libc::EACCES, delivers_files_at_rest_and_no_mix);
}

#[test]
fn a_sandbox_that_leaves_only_leases_delivers_files_at_rest_and_no_mix() {
    let without = [Calls::Syncs, Calls::DirectReads, Calls::Advice];
    in_a_sandbox(&without, libc::EPERM, delivers_files_at_rest_and_no_mix);
}

#[test]
fn a_sandbox_that_leaves_only_syncs_delivers_files_at_rest_and_no_mix() {
    let without = [Calls::Leases, Calls::DirectReads, Calls::Advice];
    in_a_sandbox(&without, libc::EPERM, delivers_files_at_rest_and_no_mix);
}

const EVERY_WRITE_BACK: [Calls; 3] = [Calls::Syncs, Calls::DirectReads, Calls::Advice];

#[test]
fn a_sandbox_that_forbids_every_write_back_sends_a_file_only_once_its_writer_has_closed_it() {
    in_a_sandbox(&EVERY_WRITE_BACK, libc::EPERM, |folder| {
        let file = file_in(folder);
        for result in push_and_pull(file.path()) {
            assert!(result.as_ref().is_err_and(|error| error.to_string().contains("close it")), "{result:?}");
        }
        for result in push_and_pull(&file.into_temp_path()) {
            result.unwrap();
        }
    });
}

#[test]
fn a_sandbox_that_forbids_every_write_back_and_hides_the_writer_delivers_no_mix() {
    let without = [EVERY_WRITE_BACK.as_slice(), &[Calls::Leases]].concat();
    in_a_sandbox(&without, libc::EPERM, |folder| {
        let results = push_and_pull(file_in(folder).path());
        assert!(results.iter().all(|result| is_refused(result, "allow fdatasync")), "{results:?}");
    });
}

/// Runs a test with a file as its server has it, and as a client of a network file system does.
fn with_a_remote_file(test: fn(&File, &Path)) {
    in_own_network(|| {
        // On a disk, anybody's sync would make the next write through a map move the times.
        let at_server = file_in(Path::new("/dev/shm")).into_file();
        if let Some(mounted) = RemoteFile::mount(at_server.try_clone().unwrap()) {
            test(&at_server, &mounted.path());
        }
    });
}

/// The client's kernel would go on giving the old times.
#[test]
fn a_file_that_another_host_writes_to_and_puts_back_is_not_delivered_as_a_mix() {
    with_a_remote_file(|at_server, at_client| {
        let (file, mut now) = (at_server.try_clone().unwrap(), 0);
        push_flipping(at_client, move |version| {
            if std::mem::replace(&mut now, version) != version {
                [0, LENGTH as u64 - 1]
                    .into_iter()
                    .for_each(|end| file.write_all_at(&[version], end).unwrap());
            }
        });
    });
}

/// The client's kernel would give the second reading the pages of the first.
#[test]
fn a_file_that_its_server_changes_through_a_map_is_not_delivered_as_a_mix_and_is_delivered_at_rest() {
    with_a_remote_file(|at_server, at_client| {
        push_flipping(at_client, never_back(through_a_map(at_server)));
        for result in push_and_pull(at_client) {
            result.unwrap();
        }
    });
}

/// A lease there shows no other host's writer.
#[test]
fn a_file_that_another_host_of_a_shared_block_device_changes_through_a_map_is_not_delivered_as_a_mix() {
    in_own_network(|| {
        let at_server = file_in(Path::new("/dev/shm")).into_file();
        if let Some(mounted) = RemoteFile::mount_with_a_device(at_server.try_clone().unwrap()) {
            push_flipping(&mounted.path(), never_back(through_a_map(&at_server)));
        }
    });
}

#[test]
#[allow(unsafe_code)]
fn a_thread_with_descriptors_of_its_own_reads_no_other_file_the_second_time() {
    with_a_remote_file(|at_server, at_client| {
        at_server.write_all_at(b"not empty", 0).unwrap();
        let other = file_in(Path::new("/dev/shm"));
        // More than the endpoints take, which grows with the cores.
        let copies = Vec::from_iter((0..800).map(|_| other.reopen().unwrap()));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                // SAFETY: it takes no pointer.
                assert_eq!(unsafe { libc::unshare(libc::CLONE_FILES) }, 0);
                // The other threads keep theirs, under the numbers that this one will use next.
                drop(copies);
                for result in push_and_pull(at_client) {
                    result.unwrap();
                }
            });
        });
    });
}

fn never_back(mut flip: impl FnMut(u8)) -> impl FnMut(u8) {
    let mut newest = 0;
    move |version| {
        newest = version.max(newest);
        flip(newest);
    }
}

/// The client's kernel drops no page that is mapped.
#[test]
#[allow(unsafe_code)]
fn a_file_that_its_server_changes_through_a_map_is_not_delivered_as_a_mix_though_the_client_has_it_mapped() {
    with_a_remote_file(|at_server, at_client| {
        let mut flip = never_back(through_a_map(at_server));
        flip(1);
        // SAFETY: it is read only while the file is at rest.
        let mapped = unsafe { memmap2::Mmap::map(&File::open(at_client).unwrap()) }.unwrap();
        assert_eq!(mapped[0], 1);
        push_flipping(at_client, flip);
    });
}

/// The server answers every request as it would if the mix were at rest there.
#[test]
fn a_file_that_its_server_changes_and_changes_back_through_a_map_is_not_delivered_as_a_mix() {
    with_a_remote_file(|at_server, at_client| {
        let is_a_mix = is_delivered_as_a_mix(at_client, through_a_map(at_server));
        expect_failure("bug-a-map-on-another-host-can-make-a-mix", "it is a mix", || {
            assert!(!is_a_mix, "it is a mix")
        });
    });
}

fn folder_on_disk() -> Option<TempDir> {
    const EXT4_XFS_AND_BTRFS: [u32; 3] = [0xef53, 0x5846_5342, 0x9123_683e];
    let folder = TempDir::new_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
    if !EXT4_XFS_AND_BTRFS.contains(&(rustix::fs::statfs(folder.path()).unwrap().f_type as u32)) {
        skip("it needs ext4, XFS or btrfs");
        return None;
    }
    Some(folder)
}

#[test]
fn a_file_on_an_overlay_that_is_still_being_filled_through_a_map_is_not_delivered() {
    on_an_overlay(folder_on_disk, "rw", |overlay| {
        let (server, began) = (serve(store()), Instant::now());
        let (file, path) = file_in(overlay).into_parts();
        let mut write = through_a_map(&file);
        drop(file);
        let Ok(source) = Source::file(&path) else { return skip("this kernel refuses the lease") };
        let mut push = bind(builder()).push(server.address(), "a", source);
        eventually("all is sent", || push.progress().done_bytes == LENGTH as u64);
        std::thread::sleep(Duration::from_secs(1));
        write(1);
        let (was_in_time, result) = (began.elapsed() < Duration::from_millis(4_900), push.wait());
        assert!(matches!(result, Err(TransferError::Changed)) || !was_in_time, "{result:?}");
    });
}
