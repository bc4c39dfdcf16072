use super::Quota;
use crate::MS;

#[test]
fn unused_time_is_lost_and_overdrawn_time_is_owed() {
    let mut quota = Quota::new(10.0, 0, 0).unwrap();
    let mut until_ms = |now_ms, cpu_ms| quota.stops_until(now_ms * MS, cpu_ms * MS).map(|ns| ns / MS);
    assert_eq!([until_ms(500, 0), until_ms(509, 9), until_ms(510, 10)], [None, None, Some(600)]);
    assert_eq!([until_ms(520, 25), until_ms(600, 25), until_ms(700, 25)], [Some(600), Some(700), None]);
}
