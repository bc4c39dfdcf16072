use super::*;

#[test]
fn an_item_is_whole_whether_it_is_longer_or_shorter_than_the_one_before() {
    let mut joiner = Joiner::default();
    for (nth, kilobytes) in [3_000, 3_000, 2_000, 5_000, 100, 2_000, 2_001].into_iter().enumerate() {
        let item = Vec::from_iter((nth..nth + 1_000 * kilobytes).map(|at| (at % 251) as u8));
        item.chunks(65_000).for_each(|piece| joiner.add(piece));
        assert!(joiner.take() == item, "item {nth}");
    }
}
