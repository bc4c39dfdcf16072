use super::*;

#[test]
fn a_load_is_never_light_at_its_bound_and_is_light_again_once_released() {
    for (light_bytes, shards) in
        [0, 7, 8, 100].into_iter().flat_map(|bytes| [(bytes, 1), (bytes, 8), (bytes, 16)])
    {
        let load = Load::new(light_bytes);
        for held in 0..200_u8 {
            assert_eq!(load.sum(|shard| &shard.held_bytes), usize::from(held));
            assert!(!load.is_light() || usize::from(held) < light_bytes, "{held} of {light_bytes}");
            load.hold(held % shards, 1);
        }
        (0..200).for_each(|held| load.release(held % shards, 1));
        assert_eq!(load.is_light(), light_bytes >= MAX_EXPRESS_PARTITIONS);
    }
}
