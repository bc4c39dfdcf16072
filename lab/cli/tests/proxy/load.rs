//! Clients that make calls of all four kinds without pause, and record what they send and get back.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use futures_util::stream;
use lanebreak_grpc_testbed::{Note, Witness};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tonic::Status;

use crate::support::Client;

const CLIENTS_OF_A_KIND: usize = 4;
const NOTES: u64 = 12;
const LONGEST_SHORT_MESSAGE: usize = 8_192;
const LENGTHS: [usize; 5] = [100, 2_000, 0, 20_000, 200_000];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Say,
    Gather,
    Scatter,
    /// Goes on, note by note, until it fails or the load stops.
    Converse,
}

/// One call, as its client saw it.
#[derive(Debug)]
pub struct Attempt {
    pub call: u64,
    pub kind: Kind,
    pub began: Instant,
    pub ended: Instant,
    /// How many notes the client sent before it ended its requests. `None` if it never ended them.
    pub sent: Option<u64>,
    /// Whether an answer was missing, out of order or had wrong bytes, with no error to say so.
    pub spoilt: bool,
    /// Whether it ended before a first answer that may have been a long message.
    pub awaits_long_answer: bool,
    pub result: Result<(), Status>,
}

#[derive(Default)]
struct Shared {
    calls: AtomicU64,
    successes: AtomicU64,
    stopping: AtomicBool,
}

pub struct Load {
    shared: Arc<Shared>,
    clients: JoinSet<Vec<Attempt>>,
}

impl Load {
    pub fn start(client: &Client) -> Self {
        let (shared, kinds) =
            (Arc::<Shared>::default(), [Kind::Say, Kind::Gather, Kind::Scatter, Kind::Converse]);
        let kinds = kinds.repeat(CLIENTS_OF_A_KIND).into_iter();
        Self {
            clients: kinds.map(|kind| keep_calling(client.clone(), kind, shared.clone())).collect(),
            shared,
        }
    }

    /// Returns after 100 more calls have succeeded.
    pub async fn flows(&self) {
        let successes = || self.shared.successes.load(Relaxed);
        let enough = successes() + 100;
        lanebreak_grpc_testbed::eventually("calls succeed", async || successes() >= enough).await;
    }

    pub async fn stop(self) -> Vec<Attempt> {
        self.shared.stopping.store(true, Relaxed);
        let attempts = timeout(Duration::from_secs(10), self.clients.join_all()).await.expect("a call hangs");
        attempts.into_iter().flatten().collect()
    }
}

async fn keep_calling(mut client: Client, kind: Kind, shared: Arc<Shared>) -> Vec<Attempt> {
    let mut attempts = Vec::new();
    while !shared.stopping.load(Relaxed) {
        let (call, began) = (shared.calls.fetch_add(1, Relaxed), Instant::now());
        let mut attempt = Attempt {
            call,
            kind,
            began,
            ended: began,
            sent: None,
            spoilt: false,
            awaits_long_answer: false,
            result: Ok(()),
        };
        attempt.result = match kind {
            Kind::Say => attempt.say(&mut client).await,
            Kind::Gather => attempt.gather(&mut client).await,
            Kind::Scatter => attempt.scatter(&mut client).await,
            Kind::Converse => attempt.converse(&mut client, &shared.stopping).await,
        };
        attempt.ended = Instant::now();
        match attempt.result {
            Ok(()) => _ = shared.successes.fetch_add(1, Relaxed),
            Err(_) => sleep(Duration::from_millis(20)).await,
        }
        attempts.push(attempt);
    }
    attempts
}

fn note(call: u64, number: u64) -> Note {
    Note::new(call, number, length(call, number)).delayed(1)
}

fn length(call: u64, number: u64) -> usize {
    LENGTHS[(call + number) as usize % LENGTHS.len()]
}

impl Attempt {
    async fn say(&mut self, client: &mut Client) -> Result<(), Status> {
        self.sent = Some(1);
        self.awaits_long_answer = length(self.call, 0) > LONGEST_SHORT_MESSAGE;
        let answer = client.say(Witness::request(self.call, note(self.call, 0))).await?;
        self.spoilt = *answer.get_ref() != note(self.call, 0);
        Ok(())
    }

    async fn gather(&mut self, client: &mut Client) -> Result<(), Status> {
        let call = self.call;
        self.sent = Some(NOTES);
        let notes = stream::iter((0..NOTES).map(move |number| note(call, number)));
        self.spoilt = !client.gather(Witness::request(call, notes)).await?.get_ref().is(call, NOTES);
        Ok(())
    }

    async fn scatter(&mut self, client: &mut Client) -> Result<(), Status> {
        // The first answer takes all the notes that have piled up.
        self.awaits_long_answer = NOTES as usize * length(self.call, NOTES) > LONGEST_SHORT_MESSAGE;
        let mut answers =
            client.scatter(Witness::request(self.call, note(self.call, NOTES))).await?.into_inner();
        self.awaits_long_answer = false;
        let mut number = 0;
        while let Some(answer) = answers.message().await? {
            self.spoilt |= !answer.is(self.call, number);
            number += 1;
        }
        self.spoilt |= number != NOTES;
        Ok(())
    }

    async fn converse(&mut self, client: &mut Client, stopping: &AtomicBool) -> Result<(), Status> {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let notes = stream::poll_fn(move |context| receiver.poll_recv(context));
        let mut answers = client.converse(Witness::request(self.call, notes)).await?.into_inner();
        let mut number = 0;
        while !stopping.load(Relaxed) && !self.spoilt {
            let _ = sender.send(note(self.call, number));
            self.spoilt = answers.message().await? != Some(note(self.call, number));
            number += 1;
        }
        drop(sender);
        self.sent = Some(number);
        self.spoilt |= answers.message().await?.is_some();
        Ok(())
    }
}
