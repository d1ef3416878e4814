//! One Modbus TCP connection, with every answer checked.
//!
//! Both libraries panic on an answer of the wrong length, so neither is shown one.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use sunspec::client::{AsyncModbusClient, ModbusError};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio_modbus::client::{Client, Context, tcp};
use tokio_modbus::slave::SlaveContext;
use tokio_modbus::{ExceptionCode, Request, Response, Slave};

/// A reading that took longer would be too old to use.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Modbus(Arc<Mutex<Context>>);

impl Modbus {
    pub async fn connect(address: &str) -> io::Result<Modbus> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        // Otherwise the kernel would go on trying to deliver a write long after it was given up.
        socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
        Ok(Modbus(Arc::new(Mutex::new(tcp::attach(stream)))))
    }

    async fn call(&self, unit: u8, request: Request<'_>) -> Result<Response, ModbusError> {
        let mut context = self.0.lock().await;
        context.set_slave(Slave(unit));
        match tokio::time::timeout(PATIENCE, context.call(request)).await {
            Ok(Ok(Ok(response))) => Ok(response),
            // Discovery goes on from this one.
            Ok(Ok(Err(ExceptionCode::IllegalDataAddress))) => Err(ModbusError::IllegalDataAddress),
            Ok(Ok(Err(exception))) => Err(io::Error::other(exception).into()),
            // When the device hangs up, the library gives whatever error this thread last had.
            Ok(Err(tokio_modbus::Error::Transport(error))) if error.raw_os_error().is_some() => {
                Err(io::Error::from(ErrorKind::ConnectionAborted).into())
            }
            Ok(Err(error)) => Err(io::Error::other(error).into()),
            Err(_) => Err(io::Error::from(ErrorKind::TimedOut).into()),
        }
    }
}

impl AsyncModbusClient for Modbus {
    async fn read_registers(&self, unit: u8, address: u16, count: u16) -> Result<Vec<u16>, ModbusError> {
        match self.call(unit, Request::ReadHoldingRegisters(address, count)).await? {
            Response::ReadHoldingRegisters(words) if words.len() == usize::from(count) => Ok(words),
            _ => Err(wrong_answer()),
        }
    }

    async fn write_registers(&self, unit: u8, address: u16, words: &[u16]) -> Result<(), ModbusError> {
        match self.call(unit, Request::WriteMultipleRegisters(address, words.into())).await? {
            Response::WriteMultipleRegisters(at, count) if (at, count.into()) == (address, words.len()) => Ok(()),
            _ => Err(wrong_answer()),
        }
    }
}

fn wrong_answer() -> ModbusError {
    io::Error::new(ErrorKind::InvalidData, "the answer does not fit the question").into()
}
