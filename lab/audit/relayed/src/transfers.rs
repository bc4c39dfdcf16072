//! Pushes one version after another of this host's object to its peers, and pulls it back.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use fastrand::Rng;
use lanebreak::{Bytes, Endpoint};
use lanebreak_transfer::{EndpointExt, Progress, TransferError};
use serde_json::json;
use tokio::time::sleep;

use crate::host::{CALLING, pick_peer};
use crate::plan::{Class, MB, next_id, payload};
use crate::record::{digest, note, now};
use crate::tuned::is_tuned;
use crate::watch::Lent;
use crate::{relayed_address, setting};

pub async fn keep_copying(endpoint: Endpoint, mut rng: Rng) {
    let me: u8 = setting("HOST");
    let copy = format!("{}/copy", setting::<String>("FOLDER"));
    while CALLING.load(Relaxed) {
        let (peer, length) = (pick_peer(&mut rng), rng.usize(..48 * MB) >> rng.u8(..6));
        let (address, name, object) =
            (relayed_address(peer), format!("{me}-at-{peer}"), payload(&mut rng, length));
        let begin = |kind, impatient| {
            let (id, digest) = (next_id(Class::Any), digest(&object));
            note(
                "send",
                json!({ "id": id, "kind": kind, "peer": peer, "name": name, "digest": digest, "bytes": length, "impatient": impatient }),
            );
            id
        };

        // A push that fails, or is cancelled half way, is tried once more, which should resume it.
        for impatient in [rng.u8(..4) == 0, false] {
            let (id, mut push) = (begin("push", impatient), endpoint.push(address, &name, object.clone()));
            if impatient {
                sleep(Duration::from_millis(50)).await;
                push.cancel();
            }
            let result = (&mut push).await.map(|()| Bytes::new());
            if end(id, now(), push.progress(), result) {
                break;
            }
        }

        if is_tuned() {
            let impatient = rng.bool();
            let id = begin("pull", impatient);
            let mut pull = endpoint.pull_into(address, &name, Lent::new(id, 48 * MB));
            if impatient {
                sleep(Duration::from_millis(rng.u64(..30))).await;
                pull.cancel();
            }
            let result = (&mut pull).await;
            end(
                id,
                now(),
                pull.progress(),
                result.map(|(into, length)| Bytes::copy_from_slice(&into.1[..length])),
            );
        }

        let id = begin("pull", false);
        if rng.bool() {
            let mut pull = endpoint.pull(address, &name);
            let result = (&mut pull).await;
            end(id, now(), pull.progress(), result);
        } else {
            let mut pull = endpoint.pull_to_file(address, &name, &copy);
            let result = (&mut pull).await;
            end(id, now(), pull.progress(), result.map(|()| std::fs::read(&copy).unwrap().into()));
        }
        // Host 1 is nearly always copying, so that faults find transfers under way.
        sleep(Duration::from_millis(rng.u64(..if me == 1 { 50 } else { 3000 }))).await;
    }
}

fn end(id: u64, t: f64, progress: Progress, result: Result<Bytes, TransferError>) -> bool {
    let mut fields = match &result {
        Ok(object) => json!({ "outcome": "ok", "digest": digest(object) }),
        Err(TransferError::NotFound { .. }) => json!({ "outcome": "miss" }),
        Err(error) => json!({ "outcome": "failed", "reason": format!("{error:?}") }),
    };
    (fields["id"], fields["t"], fields["resumed"]) = (id.into(), t.into(), progress.resumed_bytes.into());
    note("end", fields);
    result.is_ok()
}
