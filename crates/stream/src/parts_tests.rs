use super::*;

fn chunk(item: &'static str, trailer: Option<&'static str>) -> Chunk {
    Chunk { pieces: Piece::all_of(item.into()).collect(), end: trailer.map(|trailer| Ok(trailer.into())) }
}

#[test]
fn chunks_arrive_whole_in_parts_of_any_length() {
    let chunks = || [chunk("the first", None), chunk("", None), chunk("the last", Some("a trailer"))];
    for most in 1..50 {
        let (mut outgoing, mut incoming, mut arrived) =
            (Outgoing::default(), Incoming::default(), Chunk::default());
        for chunk in chunks() {
            outgoing.replace(&Chunk::default());
            outgoing.replace(&chunk);
            while incoming.end() != outgoing.end() {
                assert_eq!(arrived.end, None);
                let more = incoming.add(&outgoing.part(incoming.end(), most).unwrap()).unwrap();
                arrived.pieces.extend(more.pieces);
                arrived.end = more.end;
            }
            assert!(incoming.is_between_chunks());
        }
        let pieces = chunks().into_iter().flat_map(|chunk| chunk.pieces).collect();
        assert_eq!(arrived, Chunk { pieces, end: Some(Ok("a trailer".into())) });
    }
}

fn run_of(items: impl Iterator<Item = &'static str>) -> Bytes {
    let mut outgoing = Outgoing::default();
    outgoing
        .replace(&Chunk { pieces: items.flat_map(|item| Piece::all_of(item.into())).collect(), end: None });
    outgoing.bytes
}

#[test]
fn a_piece_does_not_wait_for_the_rest_of_its_chunk() {
    let run = run_of(["the first", "the second"].into_iter());
    assert_eq!(Incoming::default().add(&run[..run.len() - 1]).unwrap(), chunk("the first", None));
}

#[test]
fn a_chunk_may_not_cost_more_by_coming_in_parts() {
    let (run, mut incoming) = (run_of(std::iter::repeat_n("", 10_000)), Incoming::default());
    assert!(run.chunks(1_000).any(|part| incoming.add(part).is_err()));
}

#[test]
fn no_wrong_byte_makes_the_reader_panic() {
    let run = run_of(["the first", "", "the last"].into_iter());
    for (place, byte) in (0..run.len()).flat_map(|place| (0..=255).map(move |byte| (place, byte))) {
        let (mut spoilt, mut incoming) = (run.to_vec(), Incoming::default());
        spoilt[place] = byte;
        spoilt.chunks(place + 1).for_each(|part| drop(incoming.add(part)));
    }
}

#[test]
fn only_the_chunk_that_is_on_its_way_has_parts() {
    let mut outgoing = Outgoing::default();
    outgoing.replace(&chunk("the first", None));
    outgoing.replace(&chunk("the second", None));
    assert_eq!((outgoing.part(Offset::default(), 9), outgoing.part(outgoing.end().plus(1), 9)), (None, None));
}

#[test]
fn a_short_part_does_not_pin_its_chunk() {
    let mut outgoing = Outgoing::default();
    outgoing.replace(&chunk("an item", None));
    let _part = outgoing.part(Offset::default(), 5);
    assert!(outgoing.bytes.is_unique());
}

#[test]
fn parts_that_never_make_a_chunk_or_run_past_its_end_are_malformed() {
    let (mut endless, part) = (Incoming::default(), vec![255; CHUNK_BYTES]);
    assert_eq!((0..9).take_while(|_| endless.add(&part).is_ok()).count(), 3);
    assert!(Incoming::default().add(&[0, 0, 0, 5, 1, 0, 0, 0, 0, 0]).is_err());
}
