use tokio::net::TcpSocket;

use super::*;

#[test]
fn a_flood_from_one_address_closes_no_connection_from_another() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let port = Server::start(listener, Arc::new(|_| (OK, "the page".into())), || ()).unwrap().address;
    let connect = async |host| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, host], 0).into()).unwrap();
        socket.connect(port).await.unwrap()
    };
    let is_served = async |mut connection: TcpStream| {
        let mut response = String::new();
        let _ = connection.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await;
        let _ = connection.read_to_string(&mut response).await;
        response.ends_with("the page")
    };
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let (scraper, mut flood) = (connect(1).await, Vec::new());
        for _ in 0..2 * MAX_CONNECTIONS {
            flood.push(connect(2).await);
        }
        // By then all have been accepted.
        assert!(is_served(flood.pop().unwrap()).await);
        assert!(is_served(scraper).await, "the scraper was pushed out");
    });
}
