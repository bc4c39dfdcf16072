use super::*;

/// Keeps fields until they exceed its room.
struct Fields {
    room_bytes: Option<usize>,
    out: Vec<u8>,
}

impl Sink for Fields {
    fn has_room_for(&mut self, bytes: usize) -> bool {
        self.room_bytes = self.room_bytes.filter(|&room| bytes <= room);
        self.room_bytes.is_some()
    }

    fn add(&mut self, bytes: usize) -> Option<&mut Vec<u8>> {
        self.room_bytes = self.room_bytes.and_then(|room| room.checked_sub(bytes));
        self.room_bytes.map(|_| &mut self.out)
    }
}

/// `None` if the block is left out.
fn expand(expander: &mut Expander, block: &[u8], cut: usize) -> Result<Option<Vec<u8>>, Breach> {
    let mut fields = Fields { room_bytes: Some(10_000), out: Vec::new() };
    block.chunks(cut).try_for_each(|fragment| expander.expand(fragment, &mut fields))?;
    expander.end_block().map(|()| fields.room_bytes.map(|_| fields.out))
}

fn entry(name: &[u8], value: &[u8]) -> Vec<u8> {
    let mut field = Vec::new();
    put_literal(&mut field, name, value);
    field[0] = 0x40;
    field
}

/// RFC 7541, appendix C.3.
const REQUESTS: [(&[u8], &[u8]); 3] = [
    (b"\x82\x86\x84\x41\x0fwww.example.com", b"\x82\x86\x84\x01\x0fwww.example.com"),
    (b"\x82\x86\x84\xbe\x58\x08no-cache", b"\x82\x86\x84\x01\x0fwww.example.com\x0f\x09\x08no-cache"),
    (
        b"\x82\x87\x85\xbf\x40\x0acustom-key\x0ccustom-value",
        b"\x82\x87\x85\x01\x0fwww.example.com\x00\x0acustom-key\x0ccustom-value",
    ),
];

#[test]
fn blocks_are_spelt_out_wherever_they_are_cut() {
    for cut in 1..30 {
        let mut expander = Expander::default();
        for (block, spelt_out) in REQUESTS {
            assert_eq!(expand(&mut expander, block, cut), Ok(Some(spelt_out.to_vec())));
        }
    }
}

#[test]
fn a_block_that_is_left_out_still_changes_the_table() {
    for cut in [1, 1_000] {
        let mut expander = Expander::default();
        let block = [entry(b"old", b"1"), entry(b"long", &[b'x'; 100_000]), entry(b"new", b"2")].concat();
        assert_eq!(expand(&mut expander, &block, cut), Ok(None));
        assert_eq!(
            expand(&mut expander, b"\xbe\x7e\x013", cut),
            Ok(Some(b"\0\x03new\x012\0\x03new\x013".into()))
        );
        assert_eq!(expand(&mut expander, b"\xc0", cut), Err(Breach), "the long entry emptied the table");
    }
}

#[test]
fn the_table_keeps_all_that_fits_in_the_clients_and_stays_small() {
    for value_bytes in [0, 1, 100, 4_063] {
        let (mut expander, field) = (Expander::default(), entry(b"n", &vec![b'v'; value_bytes]));
        (0..1_000).for_each(|_| drop(expand(&mut expander, &field, 999)));
        assert!(expander.table.len() >= TABLE_BYTES / (1 + value_bytes + FIELD_OVERHEAD_BYTES));
        assert!(expander.table.len() * field.len() <= MAX_ENTRY_BYTES + 100);
    }
}

#[test]
fn no_wrong_byte_makes_it_panic() {
    let whole = [&REQUESTS.map(|(block, _)| block).concat()[..], b"\x3f\xff\xff\xff\xff\x0f"].concat();
    for (place, byte) in (0..whole.len()).flat_map(|place| (0..=255).map(move |byte| (place, byte))) {
        let mut spoilt = whole.clone();
        spoilt[place] = byte;
        let _ = expand(&mut Expander::default(), &spoilt, 7);
    }
}
