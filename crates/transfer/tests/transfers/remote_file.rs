//! A stand-in for a network file system: one file, served by FUSE. As with NFS, the client's kernel keeps its times and
//! its pages, drops the pages when it learns of new times, and sends no sync for a reader.

#![allow(unsafe_code)]

use std::ffi::CString;
use std::fs::File;
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use bytes::Buf;
use lanebreak_test_support::skip;
use tempfile::TempDir;

// These and the layouts below are those of `linux/fuse.h`.
const GETATTR: u32 = 3;
const OPEN: u32 = 14;
const READ: u32 = 15;
const INIT: u32 = 26;
const AUTO_INVAL_DATA: u32 = 1 << 12;
const KEEP_CACHE: u32 = 1 << 1;
const REQUEST_HEADER_BYTES: usize = 40;

const KEEP_TIMES_SECONDS: u64 = 3_600;

/// The mount, and the folder that it is in.
pub struct RemoteFile(CString, TempDir);

impl RemoteFile {
    /// Use it in a mount namespace of the test's own. If there is no FUSE, it says that the test is skipped.
    pub fn mount(at_server: File) -> Option<Self> {
        let folder = TempDir::new().unwrap();
        let this = Self(CString::new(folder.path().join("a").to_str().unwrap()).unwrap(), folder);
        File::create(this.path()).unwrap();
        let Some(device) = File::options().read(true).write(true).open("/dev/fuse").ok().filter(|device| {
            let options = format!("fd={},rootmode=100000,user_id=0,group_id=0", device.as_raw_fd());
            let (options, fuse) = (CString::new(options).unwrap(), c"fuse".as_ptr());
            // Read-only, or each read would make the kernel ask for the times again.
            // SAFETY: the strings outlive the call.
            unsafe { libc::mount(fuse, this.0.as_ptr(), fuse, libc::MS_RDONLY, options.as_ptr().cast()) == 0 }
        }) else {
            skip("it needs FUSE");
            return None;
        };
        std::thread::spawn(move || serve(device, &at_server));
        // The kernel learns that a close needs no answer, so the process can end after that thread.
        drop(File::open(this.path()).unwrap());
        Some(this)
    }

    pub fn path(&self) -> PathBuf {
        self.1.path().join("a")
    }
}

impl Drop for RemoteFile {
    fn drop(&mut self) {
        // SAFETY: the string outlives the call.
        unsafe { libc::umount2(self.0.as_ptr(), libc::MNT_DETACH) };
    }
}

fn serve(mut device: File, file: &File) {
    let mut request = vec![0; 1 << 20];
    while device.read(&mut request).is_ok() {
        let answer = answer((&request[4..]).get_u32_ne(), &request[REQUEST_HEADER_BYTES..], file);
        let (error, body) = answer.map_or((-libc::ENOSYS, Vec::new()), |body| (0, body));
        let header = short_words(&[16 + body.len() as u32, error as u32]);
        let _ = device.write(&[&header, &request[8..16], &body].concat());
    }
}

fn answer(opcode: u32, mut arguments: &[u8], file: &File) -> Option<Vec<u8>> {
    Some(match opcode {
        INIT => [short_words(&[7, 31, 128 << 10, AUTO_INVAL_DATA]), vec![0; 48]].concat(),
        OPEN => short_words(&[0, 0, KEEP_CACHE, 0]),
        GETATTR => {
            let it = file.metadata().unwrap();
            let [written, changed] = [it.mtime(), it.ctime()].map(|seconds| seconds as u64);
            let long = [KEEP_TIMES_SECONDS, 0, 1, it.len(), it.blocks(), 0, written, changed];
            let short = [0, it.mtime_nsec() as u32, it.ctime_nsec() as u32, it.mode(), 1, 0, 0, 0, 0, 0];
            [long.map(u64::to_ne_bytes).concat(), short_words(&short)].concat()
        }
        READ => {
            let (_handle, offset) = (arguments.get_u64_ne(), arguments.get_u64_ne());
            let mut bytes = vec![0; arguments.get_u32_ne() as usize];
            let length = file.read_at(&mut bytes, offset).unwrap();
            bytes.truncate(length);
            bytes
        }
        _ => return None,
    })
}

fn short_words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_ne_bytes()).collect()
}
