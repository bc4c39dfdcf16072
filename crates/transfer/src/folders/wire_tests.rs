use super::*;

#[test]
fn listings_and_pushes_are_encoded_as_in_the_first_release_that_had_folders() {
    let ready = Listing::Ready { id: ManifestId([7; 32]), manifest_bytes: 9, name: Some("a".into()) };
    assert_eq!(encode(&ready), [&[1][..], &[7; 32], &[9, 1, 1, b'a']].concat());
    assert_eq!(*encode(&Listing::Pending(5)), [0, 5]);
    assert_eq!(*encode(&Push::Put(Part { piece: 4, blocks: 1 })), [2, 4, 1]);
    assert_eq!(*encode(&Push::Commit), [3]);
}
