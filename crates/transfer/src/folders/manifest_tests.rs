use super::*;

fn entries(listed: &[(&str, Option<u64>)]) -> Vec<Entry> {
    listed.iter().map(|&(path, bytes)| Entry { path: path.into(), bytes }).collect()
}

#[test]
fn no_path_leads_outside_or_is_there_twice() {
    let (file, folder) = (Some(0), None);
    assert!(Manifest::new(&entries(&[("a", folder), ("a b", file), ("a/b", file)]), &[]).is_ok());
    for bad in [
        &[("..", folder), ("../b", file)][..],
        &[("/etc", folder)],
        &[("", file)],
        &[("a", folder), ("a/.", folder)],
        &[("a", file), ("a/b", file)],
        &[("a/b", file)],
        &[("a", file), ("a", folder)],
        &[("b", file), ("a", file)],
        &[("a\0", file)],
        &[(".lanebreak-draft-1", folder)],
    ] {
        assert!(Manifest::new(&entries(bad), &[]).is_err(), "{bad:?}");
    }
}

#[test]
fn a_claim_beyond_the_limits_is_refused_before_anything_is_made_for_it() {
    let huge = Manifest::new(&entries(&[("a", Some(u64::MAX)), ("b", Some(2))]), &[]);
    let countless = Manifest::decode(crate::folders::wire::encode(&usize::MAX));
    for refused in [huge, countless] {
        assert_eq!(refused.err().unwrap().to_string(), too_large().to_string());
    }
}

#[test]
fn every_block_is_in_one_piece_that_fits_a_call() {
    let mut random = fastrand::Rng::with_seed(1);
    let file = |number| Entry {
        path: format!("{number:04}"),
        bytes: Some(random.u64(..=3 << 20) >> random.u32(..22)),
    };
    let entries = Vec::from_iter(
        (0..2_000)
            .map(file)
            .chain((2_000..2_200).map(|number| Entry { path: number.to_string(), bytes: Some(1) })),
    );
    let manifest = Manifest::new(&entries, &vec![[0; 32]; blocks_of(&entries).unwrap().len()]).unwrap();
    let parts = || (0..manifest.pieces.len()).map(|piece| manifest.whole(piece));
    assert!(
        parts().flat_map(|part| manifest.layout(part)).map(|(block, _)| block).eq(0..manifest.blocks.len())
    );
    assert!(parts().all(|part| manifest.bytes_of(part) as u64 <= BLOCK_BYTES));
    assert_eq!(parts().map(|part| manifest.bytes_of(part) as u64).sum::<u64>(), manifest.total_bytes());
    assert!(
        (0..manifest.blocks.len())
            .all(|block| manifest.layout(manifest.part_of(block)).map(|it| it.0).eq([block]))
    );
}
