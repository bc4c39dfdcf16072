//! Makes the calls that its input orders, side by side, and prints how each ended.

use std::collections::HashMap;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use lanebreak_grpc::Channel;
use lanebreak_grpc_testbed::Blob;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tonic::client::Grpc;
use tonic::metadata::{KeyAndValueRef, MetadataKey, MetadataMap, MetadataValue};
use tonic::{Request, Status};
use tonic_prost::ProstCodec;

#[derive(Default, Deserialize)]
#[serde(default)]
struct Order {
    id: u64,
    cancel: bool,
    method: String,
    streams: bool,
    stays_open: bool,
    sizes: Vec<usize>,
    timeout_ms: u64,
    metadata: Vec<(String, String)>,
}

#[derive(Default, Serialize)]
struct Ending {
    id: u64,
    code: i32,
    text: String,
    details: String,
    /// -1 for a response that is not its request.
    sizes: Vec<isize>,
    metadata: Vec<(String, String)>,
}

pub async fn call(address: &str) {
    let client = Grpc::new(Channel::to(address).unwrap()).max_decoding_message_size(usize::MAX);
    let (mut orders, mut wanted) = (crate::input(), HashMap::new());
    println!("ready");
    while let Some(line) = orders.recv().await {
        let order: Order = serde_json::from_str(&line).unwrap();
        if order.cancel {
            wanted.remove(&order.id);
            continue;
        }
        let ((wanting, unwanted), client) = (oneshot::channel::<()>(), client.clone());
        wanted.insert(order.id, wanting);
        tokio::spawn(async move {
            let mut ending = Ending { id: order.id, ..Ending::default() };
            let status = tokio::select! {
                result = order.obey(client, &mut ending) => result.err().unwrap_or(Status::ok("")),
                _ = unwanted => Status::cancelled(""),
            };
            ending.add_metadata(status.metadata());
            (ending.code, ending.text) = (status.code().into(), status.message().into());
            ending.details = as_text(status.details());
            println!("{}", serde_json::to_string(&ending).unwrap());
        });
    }
}

impl Order {
    async fn obey(&self, mut client: Grpc<Channel>, ending: &mut Ending) -> Result<(), Status> {
        let blob =
            |(nth, &size)| Blob { value: (nth..nth + size).map(|at: usize| (at % 251) as u8).collect() };
        let (blobs, path) =
            (Vec::from_iter(self.sizes.iter().enumerate().map(blob)), self.method.parse().unwrap());
        if !self.streams {
            let response = client.unary(self.request(blobs[0].clone()), path, ProstCodec::default()).await?;
            ending.add_metadata(response.metadata());
            ending.add_response(response.get_ref(), &blobs);
            return Ok(());
        }
        let requests = stream::iter(blobs.clone()).chain(stream::pending().take(self.stays_open.into()));
        let mut responses = client.streaming(self.request(requests), path, ProstCodec::default()).await?;
        ending.add_metadata(responses.metadata());
        while let Some(response) = responses.get_mut().message().await? {
            ending.add_response(&response, &blobs);
        }
        Ok(())
    }

    fn request<T>(&self, body: T) -> Request<T> {
        let mut request = Request::new(body);
        for (name, value) in &self.metadata {
            if let Ok(name) = MetadataKey::from_bytes(name.as_bytes()) {
                let bytes = Vec::from_iter(value.chars().map(|each| each as u8));
                request.metadata_mut().append_bin(name, MetadataValue::from_bytes(&bytes));
            } else {
                request
                    .metadata_mut()
                    .append(name.parse::<MetadataKey<_>>().unwrap(), value.parse().unwrap());
            }
        }
        if self.timeout_ms > 0 {
            request.set_timeout(Duration::from_millis(self.timeout_ms));
        }
        request
    }
}

impl Ending {
    fn add_response(&mut self, response: &Blob, requests: &[Blob]) {
        let is_right = requests.get(self.sizes.len()) == Some(response);
        self.sizes.push(if is_right { response.value.len() as isize } else { -1 });
    }

    fn add_metadata(&mut self, metadata: &MetadataMap) {
        self.metadata.extend(metadata.iter().map(|pair| match pair {
            KeyAndValueRef::Ascii(name, value) => (name.to_string(), as_text(value.as_bytes())),
            KeyAndValueRef::Binary(name, value) => (name.to_string(), as_text(&value.to_bytes().unwrap())),
        }));
    }
}

/// As Latin-1.
fn as_text(bytes: &[u8]) -> String {
    bytes.iter().copied().map(char::from).collect()
}
