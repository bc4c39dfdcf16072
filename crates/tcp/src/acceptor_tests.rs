use super::*;
use crate::connection::tests::pair;

impl Member {
    pub fn anyone() -> Self {
        Self { key: KeyId::of_hello(1), name: 1 }
    }
}

/// So many callers on one host, each with a first connection and one for pages.
fn callers(member: u64, host: u8, count: u16) -> impl Iterator<Item = Place> {
    let place = move |port, slot| Place { member, address: ([10, 0, 0, host], port).into(), slot };
    (0..count).flat_map(move |port| [place(port, 0), place(port, PAGES)])
}

fn newcomer(member: u64, host: u8) -> Place {
    Place { member, address: ([10, 0, 0, host], 9_999).into(), slot: 0 }
}

#[test]
fn a_member_that_is_spread_over_many_hosts_gives_way_to_another_but_not_to_itself() {
    let places = Vec::from_iter((0..100).flat_map(|host| callers(1, host, 1)).chain(callers(2, 200, 3)));
    let victim = to_displace(places.clone(), newcomer(2, 201)).unwrap();
    assert_eq!((victim.member, victim.slot), (1, PAGES));
    assert_eq!(to_displace(places, newcomer(1, 101)), None);
}

#[test]
fn a_host_with_many_connections_gives_way_to_another_that_has_the_same_key() {
    let places = Vec::from_iter(callers(1, 1, 50).chain(callers(1, 2, 1)));
    assert_eq!(
        to_displace(places.clone(), newcomer(1, 3)).unwrap().address.ip(),
        IpAddr::from([10, 0, 0, 1])
    );
    assert_eq!(to_displace(places, newcomer(1, 1)), None);
}

#[tokio::test]
async fn a_connection_counts_as_idle_only_once_nothing_is_sent_by_it() {
    let pair = pair().await;
    let (connection, mut idle) = (&pair.ends[0], std::pin::pin!(until_idle(&pair.ends[0])));
    tokio::time::pause();
    for _ in 0..10 {
        connection.send(5, b"hello");
        assert!(tokio::time::timeout(CLOSE_IDLE_AFTER / 2, &mut idle).await.is_err());
    }
    assert!(tokio::time::timeout(3 * CLOSE_IDLE_AFTER, idle).await.is_ok());
}
