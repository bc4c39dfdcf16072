//! The files that an endpoint follows, while another host changes them.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use lanebreak::{Key, Keys, Service};

use crate::Site;

fn key(byte: u8) -> String {
    Key::from([byte; 32]).to_hex()
}

#[track_caller]
fn assert_has_key(path: &Path, byte: u8) {
    let read = lanebreak::read_keys(path).unwrap();
    assert_eq!(read.fingerprints(), Keys::from(Key::from([byte; 32])).fingerprints());
}

/// NFS 3 tells a folder's change by a coarse time.
fn until_the_folder_has_changed(site: &Site, change: impl Fn(usize)) {
    let changed_at = || site.truth.metadata().unwrap().modified().unwrap();
    let before = changed_at();
    (0..).take_while(|_| changed_at() == before).for_each(change);
}

/// Makes the file "new", and gives its path on the second host. That has just been told by `misses` that there is no such file.
fn missed_and_then_made(site: &Site, text: &str, misses: impl Fn(&Path) -> bool) -> PathBuf {
    let path = site.hosts[1].join("new");
    assert!(misses(&path));
    until_the_folder_has_changed(site, |_| {
        fs::write(site.truth.join("written"), text).unwrap();
        fs::rename(site.truth.join("written"), site.truth.join("new")).unwrap();
    });
    path
}

pub fn keys_behind_a_link(site: &Site) {
    let link = Path::new("/tmp").join(site.truth.with_extension("link").file_name().unwrap());
    symlink(site.hosts[1].join("new"), &link).unwrap();
    missed_and_then_made(site, &key(1), |_| lanebreak::read_keys(&link).is_err());
    assert_has_key(&link, 1);
}

pub fn missing_members(site: &Site) {
    let path = missed_and_then_made(site, "10.0.0.1:7400", |path| Service::file(path).is_err());
    assert_eq!(*Service::file(path).unwrap().members(), ["10.0.0.1:7400"]);
}

/// On NFS 4 a reader gets a delegation, which a write by the same machine does not end.
pub fn keys_written_in_place(site: &Site) {
    let [written, read] = site.hosts.each_ref().map(|host| host.join("keys"));
    fs::write(site.truth.join("keys"), key(1)).unwrap();
    fs::read(&read).unwrap();
    fs::write(written, format!("# {}\n{}", key(1), key(2))).unwrap();
    assert_has_key(&read, 2);
}

/// The first host replaces the file, and keeps the former one. Another program on the second host has read that.
pub fn keys_replaced(site: &Site) {
    let [written, followed] = site.hosts.each_ref().map(|host| host.join("keys"));
    fs::write(site.truth.join("keys"), key(1)).unwrap();
    fs::read(&followed).unwrap();
    until_the_folder_has_changed(site, |nth| {
        fs::rename(&written, written.with_extension(nth.to_string())).unwrap();
        fs::write(&written, key(2)).unwrap();
    });
    assert_has_key(&followed, 2);
}
