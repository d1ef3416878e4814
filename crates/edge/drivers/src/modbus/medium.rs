//! A TCP connection or a serial port.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::pin::Pin;
use std::task::{self, Poll, ready};
use std::time::Duration;
use std::{fmt, io};

use serial2_tokio::{CharSize, FlowControl, SerialPort, Settings, StopBits};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_modbus::client::{Context, rtu, tcp};

use crate::Parity;

/// Fewer bytes are noise.
const SHORTEST_ANSWER: usize = 5;

#[derive(Clone, Debug, PartialEq)]
pub enum Medium {
    Tcp(String),
    Serial { path: PathBuf, baud: u32, parity: Parity, stop_bits: u8 },
}

impl fmt::Display for Medium {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Medium::Tcp(address) => address.fmt(f),
            Medium::Serial { path, .. } => path.display().fmt(f),
        }
    }
}

pub struct Connection {
    pub context: Context,
    /// A second handle on a serial port, to hear what nobody asked for.
    port: Option<SerialPort>,
    /// Some devices hang up after they have refused a request.
    pub may_be_ending: bool,
}

impl Connection {
    /// Whether no answer arrives for this long. If one does, the connection is of no more use.
    pub async fn stays_silent(&self, span: Duration) -> bool {
        let Some(port) = &self.port else { return true };
        let shortest_answer = async {
            for _ in 0..SHORTEST_ANSWER {
                port.read(&mut [0]).await?;
            }
            io::Result::Ok(())
        };
        timeout(span, shortest_answer).await.is_err()
    }
}

/// Leaves in the port whatever follows an answer. The client would read it too, and throw it away unseen.
#[derive(Debug)]
struct ByteByByte {
    port: SerialPort,
    /// The unit that has been asked, until its answer begins.
    awaited: Option<u8>,
    /// What has come meanwhile. It is noise, unless it grows as long as another unit's answer.
    early: VecDeque<u8>,
}

impl AsyncRead for ByteByByte {
    fn poll_read(mut self: Pin<&mut Self>, task: &mut task::Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        while self.awaited.is_some() || self.early.is_empty() {
            let mut byte = [0];
            let mut one = ReadBuf::new(&mut byte[..buffer.remaining().min(1)]);
            ready!(Pin::new(&mut self.port).poll_read(task, &mut one))?;
            let &[byte] = one.filled() else { return Poll::Ready(Ok(())) };
            if self.awaited.take_if(|unit| *unit == byte).is_some() {
                self.early.clear();
            } else if self.awaited.is_some() && self.early.is_empty() && matches!(byte, 0 | 0xff) {
                // A line that floats between answers may give any number of these.
                task.waker().wake_by_ref();
                return Poll::Pending;
            }
            self.early.push_back(byte);
            if self.early.len() >= SHORTEST_ANSWER {
                self.awaited = None;
            }
        }
        buffer.put_slice(self.early.pop_front().as_slice());
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ByteByByte {
    fn poll_write(mut self: Pin<&mut Self>, task: &mut task::Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.awaited = self.awaited.or(bytes.first().copied());
        Pin::new(&mut self.port).poll_write(task, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut task::Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.port).poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut task::Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.port).poll_shutdown(task)
    }
}

impl Medium {
    pub async fn open(&self) -> io::Result<Connection> {
        match self {
            Medium::Tcp(address) => {
                let stream = TcpStream::connect(address).await?;
                stream.set_nodelay(true)?;
                // Otherwise the kernel would go on trying to deliver a write long after it was given up.
                socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
                Ok(Connection { context: tcp::attach(stream), port: None, may_be_ending: false })
            }
            Medium::Serial { path, baud, parity, stop_bits } => {
                let port = SerialPort::open(path, |mut settings: Settings| {
                    settings.set_raw();
                    settings.set_baud_rate(*baud)?;
                    settings.set_char_size(CharSize::Bits8);
                    settings.set_flow_control(FlowControl::None);
                    settings.set_stop_bits(if *stop_bits == 2 { StopBits::Two } else { StopBits::One });
                    settings.set_parity(match parity {
                        Parity::None => serial2_tokio::Parity::None,
                        Parity::Even => serial2_tokio::Parity::Even,
                        Parity::Odd => serial2_tokio::Parity::Odd,
                    });
                    Ok(settings)
                })?;
                // What is waiting there answers questions that were given up.
                port.discard_buffers()?;
                Ok(Connection {
                    port: Some(port.try_clone()?),
                    context: rtu::attach(ByteByByte { port, awaited: None, early: VecDeque::new() }),
                    may_be_ending: false,
                })
            }
        }
    }

    /// Whether a new connection is still open after so long. A serial port has none.
    pub async fn stays_open(&self, span: Duration) -> bool {
        let Medium::Tcp(address) = self else { return false };
        let Ok(stream) = TcpStream::connect(address).await else { return false };
        timeout(span, stream.peek(&mut [0])).await.is_err()
    }

    /// How long this many bytes take on the wire.
    pub fn time_for(&self, bytes: u32) -> Duration {
        match self {
            Medium::Tcp(_) => Duration::ZERO,
            Medium::Serial { baud, .. } => Duration::from_secs(11) * bytes / *baud,
        }
    }
}
