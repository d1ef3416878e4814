//! Requests and answers as bytes. An answer must give its length, and spell its headers as the simplest clients expect.

use std::io;

pub const NS: &str = r#"xmlns="urn:ieee:std:2030.5:ns""#;
const XML: &str = "application/sep+xml";

pub fn request(method: &str, path: &str, body: &str) -> String {
    let headers = format!("Host: s\r\nAccept: {XML}\r\nContent-Type: {XML}\r\nContent-Length: {}", body.len());
    format!("{method} {path} HTTP/1.1\r\n{headers}\r\n\r\n{body}")
}

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub location: Option<String>,
    pub body: String,
}

impl Answer {
    /// Takes one off the front of what has been received, once it is all there.
    pub fn take_from(received: &mut Vec<u8>) -> io::Result<Option<Answer>> {
        let Some(end) = received.windows(4).position(|it| it == b"\r\n\r\n").map(|at| at + 4) else { return Ok(None) };
        let head = str::from_utf8(&received[..end]).map_err(io::Error::other)?;
        let header = |name| head.lines().find_map(|line| line.strip_prefix(name));
        let status = header("HTTP/1.1 ").and_then(|it| it.get(..3)?.parse().ok()).ok_or(io::ErrorKind::InvalidData)?;
        let length: usize = header("Content-Length: ").map_or(Ok(0), str::parse).map_err(io::Error::other)?;
        let Some(body) = received.get(end..end + length) else { return Ok(None) };
        let body = String::from_utf8(body.into()).map_err(io::Error::other)?;
        let answer = Answer { status, location: header("Location: ").map(str::to_owned), body };
        received.drain(..end + length);
        Ok(Some(answer))
    }

    pub fn success(self) -> io::Result<Answer> {
        if self.status / 100 == 2 { Ok(self) } else { Err(io::Error::other(format!("status {}", self.status))) }
    }

    /// The text of each element with this name.
    pub fn all(&self, name: &str) -> Vec<String> {
        let document = roxmltree::Document::parse(&self.body).unwrap();
        let named = document.descendants().filter(|node| node.tag_name().name() == name);
        named.map(|node| node.text().unwrap_or_default().to_owned()).collect()
    }
}
