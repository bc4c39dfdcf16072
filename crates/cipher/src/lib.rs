//! AEGIS (RFC 10032) from one buffer into another, so that sealing or opening a chunk is also its only copy.
//!
//! The crate `aegis` builds libaegis, whose one-shot calls do this. That crate's own wrappers allocate, work in place, or
//! spend longer on wiping their state than on a packet (`journal/decisions/a-wide-cipher.md`). So the calls are declared
//! here, apart from the protocol, which has no `unsafe`.

#![allow(unsafe_code)]

mod random;

use std::ffi::c_int;

pub use aegis::aegis128l::{Key, Nonce};
pub use random::from_the_processor;

/// Authenticates a body and its associated data.
pub type Tag = [u8; TAG_BYTES];
const TAG_BYTES: usize = 16;

macro_rules! declare {
    ($encrypt:ident, $decrypt:ident) => {
        unsafe extern "C" {
            fn $encrypt(
                sealed: *mut u8,
                tag: *mut u8,
                tag_bytes: usize,
                plain: *const u8,
                bytes: usize,
                associated: *const u8,
                associated_bytes: usize,
                nonce: *const u8,
                key: *const u8,
            ) -> c_int;

            fn $decrypt(
                plain: *mut u8,
                sealed: *const u8,
                bytes: usize,
                tag: *const u8,
                tag_bytes: usize,
                associated: *const u8,
                associated_bytes: usize,
                nonce: *const u8,
                key: *const u8,
            ) -> c_int;
        }
    };
}
declare!(aegis128l_encrypt_detached, aegis128l_decrypt_detached);
declare!(aegis128x4_encrypt_detached, aegis128x4_decrypt_detached);

/// Which of the two ciphers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Width {
    /// AEGIS-128L.
    Narrow,
    /// AEGIS-128X4. It seals a full packet in half the time with 512-bit AES instructions, and in up to twice without.
    Wide,
}

impl Width {
    /// The quicker one for full packets on this processor.
    pub fn best() -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("vaes") && is_x86_feature_detected!("avx512f") {
            return Self::Wide;
        }
        Self::Narrow
    }
}

/// The cipher for one packet.
pub struct Aegis<'a> {
    width: Width,
    key: &'a Key,
    nonce: Nonce,
}

impl<'a> Aegis<'a> {
    /// A key and a nonce must never seal two different packets.
    #[inline]
    pub fn new(width: Width, key: &'a Key, nonce: Nonce) -> Self {
        // This has libaegis pick the code of all its ciphers for the processor, once.
        aegis::aegis128l::Aegis128L::<TAG_BYTES>::new(key, &nonce);
        Self { width, key, nonce }
    }

    /// Encrypts `plain` into `sealed`, which must be as long.
    #[inline]
    pub fn seal(self, associated: &[u8], plain: &[u8], sealed: &mut [u8]) -> Tag {
        assert_eq!(plain.len(), sealed.len());
        // SAFETY: both are of that length, and do not overlap.
        unsafe { self.encrypt(associated, plain.as_ptr(), sealed.as_mut_ptr(), plain.len()) }
    }

    /// Encrypts `body` where it lies.
    #[inline]
    pub fn seal_in_place(self, associated: &[u8], body: &mut [u8]) -> Tag {
        let (start, bytes) = (body.as_mut_ptr(), body.len());
        // SAFETY: both are the same bytes.
        unsafe { self.encrypt(associated, start, start, bytes) }
    }

    /// # Safety
    ///
    /// `plain` and `sealed` point to so many `bytes` each, which are the same or do not overlap.
    #[inline]
    unsafe fn encrypt(self, associated: &[u8], plain: *const u8, sealed: *mut u8, bytes: usize) -> Tag {
        let encrypt = match self.width {
            Width::Narrow => aegis128l_encrypt_detached,
            Width::Wide => aegis128x4_encrypt_detached,
        };
        let mut tag = Tag::default();
        // SAFETY: each pointer is to as many bytes as the call is told or the cipher defines, and none is kept.
        unsafe {
            encrypt(
                sealed,
                tag.as_mut_ptr(),
                tag.len(),
                plain,
                bytes,
                associated.as_ptr(),
                associated.len(),
                self.nonce.as_ptr(),
                self.key.as_ptr(),
            )
        };
        tag
    }

    /// Decrypts `sealed` into `plain`, which must be as long. Returns whether it was authentic. If not, `plain` is zeroed.
    #[inline]
    #[must_use]
    pub fn open(self, associated: &[u8], sealed: &[u8], tag: &Tag, plain: &mut [u8]) -> bool {
        assert_eq!(plain.len(), sealed.len());
        let decrypt = match self.width {
            Width::Narrow => aegis128l_decrypt_detached,
            Width::Wide => aegis128x4_decrypt_detached,
        };
        // SAFETY: each pointer is to as many bytes as the call is told or the cipher defines, and none is kept.
        let status = unsafe {
            decrypt(
                plain.as_mut_ptr(),
                sealed.as_ptr(),
                sealed.len(),
                tag.as_ptr(),
                tag.len(),
                associated.as_ptr(),
                associated.len(),
                self.nonce.as_ptr(),
                self.key.as_ptr(),
            )
        };
        status == 0
    }
}

#[cfg(test)]
#[path = "lib_tests.rs"]
mod tests;
