//! One TCP connection or serial port, which its units take turns to use. Every answer is checked against its question.

use std::path::PathBuf;
use std::time::Duration;
use std::{fmt, io};

use anyhow::{Context as _, Result, bail};
use serde::Deserialize;
use serial2_tokio::{CharSize, FlowControl, SerialPort, Settings, StopBits};
use tokio::net::TcpStream;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{sleep, timeout};
use tokio_modbus::client::{Client, Context, rtu, tcp};
use tokio_modbus::slave::SlaveContext;
use tokio_modbus::{ExceptionCode, Request, Response, Slave};

use crate::Parity;

const WRONG_ANSWER: &str = "its answer does not fit the question";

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

impl Medium {
    async fn open(&self) -> io::Result<Context> {
        match self {
            Medium::Tcp(address) => {
                let stream = TcpStream::connect(address).await?;
                stream.set_nodelay(true)?;
                // Otherwise the kernel would go on trying to deliver a write long after it was given up.
                socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
                Ok(tcp::attach(stream))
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
                // A late answer to a question that was given up must not pass for the next one's.
                port.discard_buffers()?;
                Ok(rtu::attach(port))
            }
        }
    }

    /// How long this many bytes take on the wire.
    fn time_for(&self, bytes: u32) -> Duration {
        match self {
            Medium::Tcp(_) => Duration::ZERO,
            Medium::Serial { baud, .. } => Duration::from_secs(11) * bytes / *baud,
        }
    }
}

/// Modbus's four address spaces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Table {
    #[default]
    Holding,
    Input,
    Coil,
    Discrete,
}

pub struct Line {
    link: Medium,
    connection: Mutex<Option<Context>>,
}

impl Line {
    pub fn new(link: Medium) -> Line {
        Line { link, connection: Mutex::new(None) }
    }

    /// Waits for the units ahead, and connects if need be. Decide what to write only after this, as it can take long.
    pub async fn turn(&self, unit: u8, patience: Duration) -> Result<Turn<'_>> {
        let mut connection = self.connection.lock().await;
        if connection.is_none() {
            let opened = timeout(patience, self.link.open()).await.unwrap_or(Err(io::ErrorKind::TimedOut.into()));
            *connection = Some(opened.with_context(|| format!("cannot open {}", self.link))?);
        }
        Ok(Turn { link: &self.link, connection, unit, patience })
    }
}

/// One unit's use of the line.
pub struct Turn<'a> {
    link: &'a Medium,
    connection: MutexGuard<'a, Option<Context>>,
    unit: u8,
    patience: Duration,
}

/// The exception, if the error is that the device heard the request and refused it.
pub fn refusal(error: &anyhow::Error) -> Option<ExceptionCode> {
    let is_from_a_bridge = |code: &ExceptionCode| {
        matches!(code, ExceptionCode::GatewayPathUnavailable | ExceptionCode::GatewayTargetDevice)
    };
    error.downcast_ref().copied().filter(|code| !is_from_a_bridge(code))
}

impl Turn<'_> {
    /// A bit is given as a word that is 0 or 1.
    pub async fn read(&mut self, table: Table, address: u16, count: u16) -> Result<Vec<u16>> {
        let request = match table {
            Table::Holding => Request::ReadHoldingRegisters(address, count),
            Table::Input => Request::ReadInputRegisters(address, count),
            Table::Coil => Request::ReadCoils(address, count),
            Table::Discrete => Request::ReadDiscreteInputs(address, count),
        };
        let count = usize::from(count);
        match self.call(request, count).await.with_context(|| format!("cannot read address {address}"))? {
            Response::ReadHoldingRegisters(words) | Response::ReadInputRegisters(words) if words.len() == count => {
                Ok(words)
            }
            Response::ReadCoils(bits) | Response::ReadDiscreteInputs(bits) if bits.len() >= count => {
                Ok(bits.into_iter().take(count).map(u16::from).collect())
            }
            _ => self.give_up(),
        }
    }

    /// With function 16, which SunSpec requires.
    pub async fn write_registers(&mut self, address: u16, words: &[u16]) -> Result<()> {
        let echo = Response::WriteMultipleRegisters(address, words.len() as u16);
        self.write(Request::WriteMultipleRegisters(address, words.into()), words.len(), echo).await
    }

    /// With function 6.
    pub async fn write_register(&mut self, address: u16, word: u16) -> Result<()> {
        self.write(Request::WriteSingleRegister(address, word), 1, Response::WriteSingleRegister(address, word)).await
    }

    pub async fn write_coil(&mut self, address: u16, is_on: bool) -> Result<()> {
        self.write(Request::WriteSingleCoil(address, is_on), 1, Response::WriteSingleCoil(address, is_on)).await
    }

    async fn write(&mut self, request: Request<'_>, words: usize, echo: Response) -> Result<()> {
        if self.call(request, words).await? == echo { Ok(()) } else { self.give_up() }
    }

    fn give_up<T>(&mut self) -> Result<T> {
        *self.connection = None;
        bail!(WRONG_ANSWER)
    }

    /// The connection is put back only after a whole answer. So a failure, or a task that is ended here, closes it.
    async fn call(&mut self, request: Request<'_>, words: usize) -> Result<Response> {
        let mut connection = self.connection.take().context("the connection was lost")?;
        connection.set_slave(Slave(self.unit));
        let patience = self.patience + self.link.time_for(17 + 2 * words as u32);
        let answer = match timeout(patience, connection.call(request)).await {
            Ok(Ok(answer)) => answer,
            // When the device hangs up, the library gives whatever error this thread last had, so it is not shown.
            Ok(Err(tokio_modbus::Error::Transport(_))) => bail!("it hung up, or its answer was garbled"),
            Ok(Err(_)) => bail!(WRONG_ANSWER),
            Err(_) => bail!("it did not answer within {} ms", self.patience.as_millis()),
        };
        if let Medium::Serial { .. } = self.link {
            // RTU frames are told apart by a silence of 3.5 characters, and of at least 1.75 ms.
            sleep(self.link.time_for(4).max(Duration::from_millis(2))).await;
        }
        *self.connection = Some(connection);
        Ok(answer?)
    }
}
