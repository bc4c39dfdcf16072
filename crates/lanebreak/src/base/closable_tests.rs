use std::io::{ErrorKind, Read, Write};
use std::os::unix::net::UnixStream;

use super::*;

#[test]
fn a_use_that_outlasts_the_close_reaches_its_own_descriptor_and_then_closes_it() {
    let (ours, mut other_end) = UnixStream::pair().unwrap();
    let closable = Closable::new(ours);
    let in_use = closable.get().unwrap();
    closable.close();

    // These would take its number, if that were free.
    let successors = [UnixStream::pair().unwrap(), UnixStream::pair().unwrap()];
    (&*in_use).write_all(b"late").unwrap();
    for mut successor in successors.iter().flat_map(|(one, other)| [one, other]) {
        successor.set_nonblocking(true).unwrap();
        assert_eq!(successor.read(&mut [0]).map_err(|error| error.kind()), Err(ErrorKind::WouldBlock));
    }

    drop(in_use);
    assert!(closable.get().is_none());
    let mut written = String::new();
    other_end.read_to_string(&mut written).unwrap();
    assert_eq!(written, "late");
}
