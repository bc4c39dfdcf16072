//! A stream keeps the role that it was opened in.

use lanebreak::{Endpoint, Key, Keys, Service};
use lanebreak_stream::{Client, Exchange, Server, channel};

#[tokio::test]
async fn a_stream_keeps_its_role_after_its_peers_address_has_lost_it() {
    let echo = Server::new(async |Exchange { mut requests, mut responses, .. }| {
        while let Some(item) = requests.recv().await? {
            responses.send(item).await?;
        }
        responses.finish();
        Ok(())
    });
    let (first, weights) = (("first", Key::generate()), ("weights", Key::generate()));
    let keys = Keys::named([first, weights.clone()]).unwrap();
    let caller = Endpoint::builder().keys(keys).bind("127.0.0.1:0").unwrap();
    let server =
        Endpoint::builder().keys(weights.1).handle("echo", echo.handler()).bind("127.0.0.1:0").unwrap();
    let service = Service::new([server.address()]).unwrap();
    service.call_as(&caller, "weights").unwrap();
    let (mut requests, receiver) = channel();
    let mut responses = Client::new(&caller, service.any(), "echo").open(receiver).await.unwrap();

    // This ends the address's role now, which would otherwise take a minute.
    service.set_members([""; 0]).unwrap();
    service.call_as(&caller, "weights").unwrap();
    for _ in 0..3 {
        requests.send("item").await.unwrap();
        assert_eq!(responses.recv().await, Ok(Some("item".into())));
    }
}
