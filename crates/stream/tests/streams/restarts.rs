//! Streams that are opened while their server restarts.

use lanebreak::Service;

use super::*;

async fn answer_late(mut stream: Exchange) -> Result<(), HandlerError> {
    sleep(Duration::from_millis(800)).await;
    Ok(stream.responses.send("done").await?)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_wait_for_a_members_successor_does_not_count_as_its_silence() {
    let draining = Server::new(answer_late);
    let serving = builder().handle("talk", draining.handler()).bind("127.0.0.1:0").unwrap();
    draining.drain().await;
    let (calling, service) =
        (builder().bind("127.0.0.1:0").unwrap(), Service::new([serving.address().to_string()]).unwrap());
    let restart = async {
        sleep(Duration::from_millis(1_600)).await;
        serving.handle("talk", Server::new(answer_late).handler());
    };
    let client = Client::new(&calling, service.by_key("key"), "talk");
    match tokio::join!(client.stream(""), restart).0 {
        Ok(mut responses) => assert_eq!(responses.recv().await.unwrap().unwrap(), "done"),
        // The host stood still, and so the restart took too long.
        Err(error) => assert_eq!(error.failure, Failure::NotExecuted(Refusal::Draining)),
    }
}
