//! Reads the errors of the system's resolver.

use std::ffi::CStr;
use std::io;

/// Whether a lookup failed because the resolver has answered that the name does not exist, or has no address.
///
/// The standard library passes on only the C library's text, which differs between libraries and between locales.
pub fn is_denial(error: &io::Error) -> bool {
    let said = error.to_string();
    [libc::EAI_NONAME, libc::EAI_NODATA].into_iter().any(|code| {
        // SAFETY: for any code it gives a string that lasts as long as the program.
        let text = unsafe { CStr::from_ptr(libc::gai_strerror(code)) };
        said.ends_with(&*text.to_string_lossy())
    })
}
