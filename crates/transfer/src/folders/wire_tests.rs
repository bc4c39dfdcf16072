use super::*;

#[test]
fn listings_and_pushes_keep_their_encoding_and_an_earlier_releases_offer_is_told_apart() {
    let ready_of_that_release = [&[1][..], &[7; 32], &[9, 1, 1, b'a']].concat();
    assert!(matches!(decode(&ready_of_that_release), Ok((Listing::Retired, _))));
    let admission = Admission { offer: OfferId([5; 32]), pass: [6; 32] };
    let ready = Listing::Ready { id: ManifestId([7; 32]), manifest_bytes: 9, admission };
    assert_eq!(encode(&ready), [&[4][..], &[7; 32], &[9], &[5; 32], &[6; 32]].concat());
    assert_eq!(*encode(&Listing::Pending(5)), [0, 5]);
    assert_eq!(*encode(&Push::Put(Part { piece: 4, blocks: 1 })), [2, 4, 1]);
    assert_eq!(*encode(&Push::Commit), [3]);
}
