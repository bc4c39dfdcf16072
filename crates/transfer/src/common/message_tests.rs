use std::io::{Read, Write};

use super::*;

#[allow(unsafe_code)]
fn first_ticket_of_a_forked_child() -> Ticket {
    let (mut reader, mut writer) = io::pipe().unwrap();
    // SAFETY: the child takes no lock, and leaves without running a destructor.
    unsafe {
        let child = libc::fork();
        if child == 0 {
            libc::_exit(writer.write_all(&Ticket::random().0.to_le_bytes()).is_err().into());
        }
        assert_eq!(libc::waitpid(child, std::ptr::null_mut(), 0), child);
    }
    drop(writer);
    let mut bytes = [0; 8];
    reader.read_exact(&mut bytes).unwrap();
    Ticket(u64::from_le_bytes(bytes))
}

#[test]
fn two_children_of_one_process_draw_different_tickets() {
    // Any state that a generator keeps is made now, and so is inherited.
    Ticket::random();
    assert_ne!(first_ticket_of_a_forked_child(), first_ticket_of_a_forked_child());
}
