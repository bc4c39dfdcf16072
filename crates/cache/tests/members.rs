//! Clients of a service whose members change. Each value is the number of the round that stored it.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use lanebreak::{Builder, Endpoint, Key, Service};
use lanebreak_cache::{Client, Error, Options, Server};

const KEYS: usize = 200;

fn builder() -> Builder {
    Endpoint::builder().keys(Key::from([7; 32]))
}

fn servers<const N: usize>() -> [Endpoint; N] {
    [0; N].map(|_| Server::new(1 << 20).serve(builder(), Some(1)).bind("127.0.0.1:0").unwrap())
}

fn keys() -> impl Iterator<Item = String> {
    (0..KEYS).map(|key| key.to_string())
}

struct User(Client, Service);

impl User {
    fn of(members: &[&Endpoint]) -> Self {
        let service = Service::new(members.iter().map(|it| it.address())).unwrap();
        let options = Options { timeout: Duration::from_secs(1), streams: Some(1) };
        Self(Client::of_service(&service, options, builder).unwrap(), service)
    }

    fn follow(&self, members: &[&Endpoint]) {
        self.1.set_members(members.iter().map(|it| it.address())).unwrap();
    }

    async fn store(&self, round: u8) {
        once_settled(async || self.0.set(keys().map(|key| (key, vec![round]))).await).await;
    }

    async fn rounds(&self) -> Vec<Option<u8>> {
        let values = once_settled(async || self.0.load(keys()).await).await;
        values.into_iter().map(|value| Some(value?[0])).collect()
    }

    /// `round` for each key that is on `server`, and a miss for the others.
    fn only_on(&self, server: &Endpoint, round: u8) -> Vec<Option<u8>> {
        keys().map(|key| (self.0.server_of(key) == server.address().to_string()).then_some(round)).collect()
    }
}

async fn once_settled<T>(batch: impl AsyncFn() -> Vec<Result<T, Error>>) -> Vec<T> {
    let began = Instant::now();
    loop {
        match batch().await.into_iter().collect() {
            Err(Error::Moving) if began.elapsed().as_secs() < 10 => {
                std::thread::sleep(Duration::from_millis(50))
            }
            results => return results.unwrap(),
        }
    }
}

#[tokio::test]
async fn a_key_that_moves_back_from_a_server_that_left_has_no_old_value() {
    let [a, b] = &servers();
    User::of(&[a]).store(1).await;
    let both = User::of(&[a, b]);
    both.store(2).await;
    assert_eq!(User::of(&[a]).rounds().await, both.only_on(a, 2));
}

#[tokio::test]
async fn a_server_that_returns_has_no_old_value_even_for_a_client_that_never_saw_it_leave() {
    let [a, b] = &servers();
    let both = User::of(&[a, b]);
    both.store(1).await;
    User::of(&[b]).store(2).await;
    assert_eq!(both.rounds().await, both.only_on(b, 2));
}

#[tokio::test]
async fn a_client_remembers_a_change_of_which_no_server_is_left_to_tell() {
    let [a, b] = &servers();
    let user = User::of(&[a]);
    user.store(1).await;
    user.follow(&[b]);
    once_settled(async || vec![user.0.clear().await]).await;
    user.follow(&[a]);
    assert_eq!(user.rounds().await, [None; KEYS]);
}

#[tokio::test]
async fn clients_that_disagree_on_the_members_never_load_a_value_that_was_replaced_or_deleted() {
    let ([stays, others @ ..], mut random) = (&servers::<4>(), fastrand::Rng::new());
    let (users, began) = ([0; 3].map(|_| User::of(&[stays])), Instant::now());
    let (mut latest, mut hits) = (HashMap::new(), 0);
    for round in (0_u32..).take_while(|_| began.elapsed().as_secs() < 8) {
        let (user, key) = (&users[random.usize(..3)], random.usize(..KEYS).to_string());
        let (result, value) = match random.u32(..1_000) {
            0..5 => {
                user.follow(&Vec::from_iter(others.iter().filter(|_| random.bool()).chain([stays])));
                continue;
            }
            5..100 => (user.0.delete([&key]).await.remove(0).map(drop), None),
            100..400 => {
                (user.0.set([(&key, round.to_string())]).await.remove(0), Some(round.to_string().into()))
            }
            _ => {
                if let Ok(Some(value)) = user.0.load([&key]).await.remove(0) {
                    assert_eq!(Some(value), latest[&key]);
                    hits += 1;
                }
                continue;
            }
        };
        match result {
            Ok(()) => drop(latest.insert(key, value)),
            Err(error) => assert_eq!(error, Error::Moving),
        }
    }
    assert!(hits > 0);
}
