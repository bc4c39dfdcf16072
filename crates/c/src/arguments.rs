//! C's pointers, checked as far as they can be.

use std::ffi::{CStr, c_char, c_void};
use std::ptr;

use crate::error::{Result, invalid};

/// Bytes to read. `data` may be NULL if there are none.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct lb_bytes {
    pub data: *const c_void,
    pub length: usize,
}

/// Memory to fill.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct lb_buffer {
    pub data: *mut c_void,
    pub capacity: usize,
}

impl lb_bytes {
    pub fn of(bytes: &[u8]) -> Self {
        // An empty slice has an address such as 1, which Go's runtime takes for a corrupt pointer.
        let data = if bytes.is_empty() { c"".as_ptr().cast() } else { bytes.as_ptr().cast() };
        Self { data, length: bytes.len() }
    }

    /// Never null.
    pub fn memory(self, name: &str) -> Result<*mut [u8]> {
        match self.length {
            0 => Ok(ptr::slice_from_raw_parts_mut(ptr::dangling_mut(), 0)),
            length
                if self.data.is_null() || self.data.addr().saturating_add(length) > isize::MAX as usize =>
            {
                Err(invalid(format!("{name} cannot have {length} bytes at {:p}", self.data)))
            }
            length => Ok(ptr::slice_from_raw_parts_mut(self.data.cast_mut().cast(), length)),
        }
    }

    pub unsafe fn slice<'a>(self, name: &str) -> Result<&'a [u8]> {
        // SAFETY: the caller's pointer is valid.
        Ok(unsafe { &*self.memory(name)? })
    }
}

pub fn required<T>(argument: Option<T>, name: &str) -> Result<T> {
    argument.ok_or_else(|| invalid(format!("{name} is NULL")))
}

pub unsafe fn optional_text<'a>(text: *const c_char, name: &str) -> Result<Option<&'a str>> {
    // SAFETY: the caller's pointer is null or valid.
    let text = (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }.to_str());
    text.transpose().map_err(|_| invalid(format!("{name} is not UTF-8")))
}

pub unsafe fn text<'a>(text: *const c_char, name: &str) -> Result<&'a str> {
    // SAFETY: the caller's pointer is null or valid.
    required(unsafe { optional_text(text, name) }?, name)
}

/// Never null.
pub fn array<T>(first: *const T, count: usize, name: &str) -> Result<*mut [T]> {
    lb_bytes { data: first.cast(), length: count.saturating_mul(size_of::<T>()) }.memory(name)?;
    Ok(ptr::slice_from_raw_parts_mut(if count == 0 { ptr::dangling_mut() } else { first.cast_mut() }, count))
}
