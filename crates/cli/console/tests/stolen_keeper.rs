//! A keeper has a good certificate, and serves what it likes. The rest is tested in a browser, in `console/tests`.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use poletop_console::{Console, Options};
use poletop_operator::{Client, ConsoleFile};
use poletop_trust::{Access, Authority, Identity, KeeperApi, Profile, Role};
use rustls::{ServerConnection, StreamOwned};

const STATUS: &str = r#"{"name":"s1","role":"leader","revision":1,"keepers":[],"revoked":[],"alarms":[]}"#;

/// It leads, and answers every other call with `page`. It leaves each connection open, and answers no more on it.
fn keeper(authority: &Authority, page: &'static [u8]) -> KeeperApi {
    let credentials = authority.issue(&Identity::controller("s1", Role::Substation, "s")).unwrap();
    let (config, listener) = (Arc::new(credentials.server_config(|_| true)), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        let mut open = Vec::new();
        for stream in listener.incoming() {
            let mut tls = StreamOwned::new(ServerConnection::new(config.clone()).unwrap(), stream.unwrap());
            let lines = BufReader::new(&mut tls).lines().map_while(Result::ok);
            let head: String = lines.take_while(|line| !line.is_empty()).collect();
            let body = if head.contains("/v1/status") { STATUS.as_bytes() } else { page };
            let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", body.len());
            tls.write_all(&[head.as_bytes(), body].concat()).ok();
            open.push(tls);
        }
    });
    KeeperApi { name: "s1".to_owned(), address }
}

fn client(page: &'static [u8]) -> Client {
    let authority = Authority::generate().unwrap();
    let credentials = authority.issue(&Identity::operator("ada", Access::Administer)).unwrap();
    Client::new(Profile { historian: None, keepers: vec![keeper(&authority, page)], credentials })
}

/// What a browser gets, when the keeper serves `page`.
fn browse(page: &'static [u8]) -> String {
    let (say, said) = mpsc::channel();
    let options = Options { port: 0, open: false };
    let _console = Console::start(client(page), options, None, move |line| say.send(line).unwrap()).unwrap();

    let mut stream = TcpStream::connect(said.recv().unwrap().split('/').nth(2).unwrap()).unwrap();
    stream.write_all(b"GET / HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn only_the_known_page_reaches_the_browser() {
    let honest = browse(ConsoleFile::named("index.html").unwrap().bytes);
    assert!(honest.starts_with("HTTP/1.1 200") && honest.contains("<title>poletop"), "{honest}");
    let forged = browse(b"<script>deploy()</script>");
    assert!(forged.starts_with("HTTP/1.1 502") && forged.contains("another console"), "{forged}");
}

#[test]
fn calls_that_hang_on_kept_connections_are_made_again_once_a_status_has_failed_to_come() {
    let client = client(b"{}").with_patience(Duration::from_secs(3_600));
    let get = |path: &str| client.relay(axum::http::Method::GET, path.to_owned(), Default::default());
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        get("/v1/facts").await.unwrap();
        for _ in 0..2 {
            let both = async { tokio::join!(get("/v1/status"), get("/v1/facts")) };
            let (status, facts) = tokio::time::timeout(Duration::from_secs(40), both).await.unwrap();
            assert!(status.is_ok() && facts.is_ok());
        }
    });
}
