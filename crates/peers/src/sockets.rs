//! The TCP sockets of `tcp`, `tcp-dscp` and `grpc`.

use std::io;
use std::net::{IpAddr, SocketAddr};

use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// Room for every other host to connect at once.
const BACKLOG: u32 = 4096;

/// How one lane's connections are set up. An accepted connection inherits this from its listener.
#[derive(Clone, Copy, Debug)]
pub struct TcpSettings {
    pub dscp: u8,
    /// Congestion controls, best first. The first that the kernel grants is used, or else its default.
    pub congestion_controls: &'static [&'static str],
}

impl TcpSettings {
    /// No priority, and Linux's usual congestion control.
    pub const PLAIN: Self = Self { dscp: 0, congestion_controls: &["cubic"] };

    /// Must be called within a runtime.
    pub fn listen(self, address: SocketAddr) -> io::Result<TcpListener> {
        let socket = self.socket()?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    }

    pub async fn connect(self, from: IpAddr, to: SocketAddr) -> io::Result<TcpStream> {
        let socket = self.socket()?;
        socket.bind((from, 0).into())?;
        socket.connect(to).await
    }

    fn socket(self) -> io::Result<TcpSocket> {
        let socket = TcpSocket::new_v4()?;
        let options = SockRef::from(&socket);
        options.set_tcp_nodelay(true)?;
        options.set_tos_v4(u32::from(self.dscp) << 2)?;
        let _ =
            self.congestion_controls.iter().find(|name| options.set_tcp_congestion(name.as_bytes()).is_ok());
        Ok(socket)
    }
}
