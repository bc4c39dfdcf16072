//! The endpoint's policy, applied to gRPC's own methods.

use std::sync::{Arc, Mutex};

use lanebreak::Keys;
use lanebreak_grpc::ROLE_KEY;
use tower::ServiceExt;

use super::*;

#[tokio::test]
async fn a_policy_judges_each_grpc_method_and_a_client_cannot_claim_a_role() {
    let key = |number| Key::from([number; 32]);
    let seen = Arc::new(Mutex::new(Vec::new()));
    let noted = seen.clone();
    let service =
        Witness::default().service().map_request(move |request: http::Request<tonic::body::Body>| {
            noted.lock().unwrap().push(Vec::from_iter(request.headers().get_all(ROLE_KEY).iter().cloned()));
            request
        });
    let name = lanebreak_grpc_testbed::talk_server::SERVICE_NAME;
    let serving = Endpoint::builder()
        .keys(Keys::named([("talker", key(1)), ("admin", key(2)), ("other", key(3))]).unwrap())
        .allow("talker", [format!("/{name}/Converse")])
        .allow("admin", [format!("/{name}/*")])
        .allow("other", [format!("/{name}/Other"), "/another.Service/*".into()])
        .handle(METHOD, Server::new(service).handler())
        .bind("127.0.0.1:0")
        .unwrap();
    let converse = async |number| {
        let calling = Endpoint::builder().keys(key(number)).bind("127.0.0.1:0").unwrap();
        let mut request = Witness::request(number.into(), stream::empty());
        request.metadata_mut().insert(ROLE_KEY, "admin".parse().unwrap());
        TalkClient::new(Channel::new(&calling, serving.address())).converse(request).await.map(drop)
    };
    assert_eq!(verdict(&converse(3).await.unwrap_err()), (Code::PermissionDenied, "not-executed"));
    converse(1).await.unwrap();
    converse(2).await.unwrap();
    assert_eq!(*seen.lock().unwrap(), [["talker"], ["admin"]]);
}

/// A server with room for one call, which answers any path, and the paths that have reached its service.
fn guarded(rules: &[(&str, &str)]) -> (Endpoint, Arc<Mutex<Vec<String>>>) {
    let seen = Arc::new(Mutex::new(Vec::new()));
    let noted = seen.clone();
    let service = tower::service_fn(move |request: http::Request<tonic::body::Body>| {
        noted.lock().unwrap().push(request.uri().to_string());
        async { Ok::<_, Status>(Status::ok("").into_http::<tonic::body::Body>()) }
    });
    let keys = Keys::named([("reader", Key::from([1; 32])), ("guest", Key::from([2; 32]))]).unwrap();
    let builder = Endpoint::builder().keys(keys).handle(METHOD, Server::new(service).max_calls(1).handler());
    let builder = rules.iter().fold(builder, |builder, &(role, name)| builder.allow(role, [name]));
    (builder.bind("127.0.0.1:0").unwrap(), seen)
}

async fn call_as_reader(server: &Endpoint, path: &str) -> Code {
    let calling = Endpoint::builder().keys(Key::from([1; 32])).bind("127.0.0.1:0").unwrap();
    let request = http::Request::post(path).body(tonic::body::Body::empty()).unwrap();
    match Channel::new(&calling, server.address()).oneshot(request).await {
        Ok(response) => Status::from_header_map(response.headers()).unwrap().code(),
        Err(error) => Status::from_error(error.into()).code(),
    }
}

#[tokio::test]
async fn a_path_with_the_hash_of_an_allowed_method_is_denied() {
    const ALLOWED: &str = "/testbed.Greeter/Greet";
    const TWIN: &str = "/testbed.Talk/Say?gpXz7=vM93Hx8P5";
    assert_eq!(lanebreak::Method::named(TWIN), lanebreak::Method::named(ALLOWED));
    let (server, seen) = guarded(&[("reader", ALLOWED)]);
    assert_eq!(call_as_reader(&server, TWIN).await, Code::PermissionDenied);
    assert!(seen.lock().unwrap().is_empty());
    assert_eq!(call_as_reader(&guarded(&[("reader", ALLOWED)]).0, ALLOWED).await, Code::Ok);
}

#[tokio::test]
async fn a_services_wildcard_covers_no_path_that_a_server_could_take_for_another_services() {
    for (path, code) in [
        ("/open.Service/Get_2", Code::Ok),
        ("/open.Service/..%2Fshut.Service%2FClear", Code::PermissionDenied),
        ("/open.Service/..\\shut.Service\\Clear", Code::PermissionDenied),
        ("/open.Service/../shut.Service/Clear", Code::PermissionDenied),
        ("/shut.Service/Clear?/open.Service/Get", Code::PermissionDenied),
    ] {
        let (server, _) = guarded(&[("reader", "/open.Service/*")]);
        assert_eq!(call_as_reader(&server, path).await, code, "{path}");
    }
}

#[tokio::test]
async fn a_role_that_may_call_no_grpc_method_takes_no_place_from_others() {
    let (server, _) = guarded(&[("reader", "*"), ("guest", "cache.get")]);
    let guest = Endpoint::builder().keys(Key::from([2; 32])).bind("127.0.0.1:0").unwrap();
    let (_sender, requests) = lanebreak_stream::channel();
    let _headless = lanebreak_stream::Client::new(&guest, server.address(), METHOD).open(requests).await;
    assert_eq!(call_as_reader(&server, "/open.Service/Get").await, Code::Ok);
}
