//! The gateway's drivers: SunSpec inverters, any other Modbus device by a register map, and a socket of JSON lines.
//!
//! The gateway decides every value, version and lapse. Drivers carry them out on a thread of their own, and report what
//! they measure. For each output only the newest [`Write`] matters: slow equipment skips to it, never goes back, and is
//! never sent a computed value whose lease has ended. `docs/drivers.md` describes them for users.
//!
//! ```no_run
//! # use poletop_drivers::{DriverConfig, Drivers, Event};
//! let config: DriverConfig = toml::from_str("socket = 'equipment.sock'")?;
//! let (folder, data) = ("/etc/poletop".as_ref(), "/var/lib/poletop".as_ref());
//! let mut drivers = Drivers::start(&config, folder, data, || { /* wake the event loop */ })?;
//! while let Some(event) = drivers.poll_event() {
//!     match event {
//!         Event::Samples(samples) => println!("{samples:?}"),
//!         Event::Status { device, output, status } => println!("{device} {output}: {status}"),
//!         Event::Delivery { device, output, sending, .. } => println!("{device} {output}: {sending:?}"),
//!         Event::Trouble(device, trouble) => println!("{device}: {trouble:?}"),
//!         Event::WriteOnly(outputs) => println!("{outputs:?} cannot be read back"),
//!         Event::Clamps(outputs) => println!("{outputs:?} are kept within bounds"),
//!         Event::Evidence { device, output, evidence } => println!("{device} {output}: {evidence:?}"),
//!         Event::Found { device, output, held } => println!("{device} {output} had {held:?}"),
//!         Event::LateRenewal { device, output, .. } => println!("{device} {output} has lapsed"),
//!         Event::Moved { device, output, value, .. } => println!("{device} {output} is now at {value}"),
//!         Event::LetGo(device) => println!("{device} is written no more"),
//!         Event::OwnTimer(device, timer) => println!("{device} fails safe by itself: {timer:?}"),
//!     }
//! }
//! # anyhow::Ok(())
//! ```

mod config;
mod grid;
mod hub;
mod identity;
mod interface;
mod ledger;
mod map;
mod modbus;
mod removed;
mod roster;
mod socket;
mod sunspec;
mod waiting;
mod witness;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Result;
pub use config::{DriverConfig, EquipmentConfig, Parity};
use hub::{Command, Hub};
pub use interface::{Event, Sample, Status, Trouble, TroubleKind, Write, now};
use ledger::{Ledger, Spared};
use poletop_plan::DeviceName;
use poletop_plan::overrides::Allowed;
use poletop_plan::write::Sending;
pub use poletop_plan::write::{Hold, Lease, Source};
use roster::Roster;
pub use socket::Address as SocketAddress;
#[doc(hidden)]
pub use socket::read_for_fuzzing;
pub use sunspec::probe;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
pub use witness::Witness;

/// How long a gateway that is stopping waits for the disk to have its list of equipment.
const LONGEST_SAVE: Duration = Duration::from_secs(1);

/// The handle to the drivers' thread. No call but [`Drivers::flush`] waits for equipment.
///
/// Dropping it closes every connection and writes nothing more, so the equipment is left to its own timers.
pub struct Drivers {
    commands: UnboundedSender<Command>,
    samples: waiting::Taker,
    statuses: UnboundedReceiver<Event>,
    socket: Option<socket::Address>,
    thread: Option<JoinHandle<()>>,
}

impl Drivers {
    /// Paths in `config` are relative to `folder`. `wake` is called, on another thread, after each event is queued.
    /// A socket that cannot be opened is only logged, so that it keeps no other equipment from its fail-safe.
    ///
    /// In `data` they keep the entries of equipment that may have a setpoint. One that `config` lacks is sent only fail-safes.
    pub fn start(
        config: &DriverConfig,
        folder: &Path,
        data: &Path,
        wake: impl Fn() + Send + 'static,
    ) -> Result<Drivers> {
        let (commands, inbox) = unbounded_channel();
        let ((sample_sender, samples), (status_sender, statuses)) = (waiting::samples(), unbounded_channel());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let roster = Roster::open(data, folder);
        let thread = std::thread::Builder::new().name("drivers".into()).spawn(move || {
            let hub = Hub::new(Ledger::new(sample_sender, status_sender, Box::new(wake)), roster);
            tokio::task::LocalSet::new().block_on(&runtime, hub.run(inbox));
            // A name lookup may still be under way, and is not worth waiting for.
            runtime.shutdown_background();
        })?;
        let mut drivers = Drivers { commands, samples, statuses, socket: None, thread: Some(thread) };
        let socket = drivers.set_units(config, folder)?;
        if let Err(error) = drivers.listen(socket) {
            tracing::error!("the equipment that needs no socket is served all the same: {error:#}");
        }
        Ok(drivers)
    }

    /// Adds, changes and removes equipment. What is unchanged keeps its connection, what is added is given the writes
    /// in force, and what is removed is given its fail-safes. This reads the register maps from disk.
    ///
    /// After a mistake in `config` nothing has changed. If only the socket cannot be opened, all the rest has.
    pub fn reconfigure(&mut self, config: &DriverConfig, folder: &Path) -> Result<()> {
        let socket = self.set_units(config, folder)?;
        self.listen(socket)
    }

    /// Gives the address of the socket.
    fn set_units(&self, config: &DriverConfig, folder: &Path) -> Result<Option<socket::Address>> {
        let socket = config.socket.as_deref().map(|text| socket::Address::parse(text, folder)).transpose()?;
        let (units, accepted) = (config.units(folder)?, config.accepted()?);
        self.send(Command::Units(units, accepted));
        Ok(socket)
    }

    fn listen(&mut self, socket: Option<socket::Address>) -> Result<()> {
        if socket != self.socket {
            self.send(Command::Listen(socket.as_ref().map(socket::Address::listen).transpose()?));
            self.socket = socket;
        }
        Ok(())
    }

    /// Replaces what is in force for one output. It is kept even if no equipment is there for it yet.
    pub fn write(&self, write: Write) {
        self.send(Command::Write(write));
    }

    /// The same, for an unnumbered fail-safe that is to be sent only when the device shows that it has no setpoint at all.
    pub fn write_if_vacant(&self, write: Write) {
        self.send(Command::WriteIfVacant(write));
    }

    /// The same, for a fail-safe that is not to be sent while the device is read to have a lower value.
    pub fn write_unless_higher(&self, write: Write) {
        self.send(Command::WriteUnless(write, Spared { lower: true, unleased: false, unknown: false }));
    }

    /// The same, for one that is not to be sent if the device's timer shows that it has no value whose lease has ended.
    pub fn end_lease(&self, write: Write, may_raise: bool) {
        let lower = !may_raise && *write.output == *poletop_plan::vocabulary::LIMIT;
        self.send(Command::WriteUnless(write, Spared { lower, unleased: true, unknown: !may_raise }));
    }

    /// What overrides allow the output. No value is rounded to beyond that, and no removed equipment is sent one that is.
    pub fn bound(&self, device: DeviceName, output: Arc<str>, allowed: Allowed) {
        self.send(Command::Bound((device, output), allowed));
    }

    /// [`Event::Evidence`] follows with what is learned of the output after its last write, until its bounds change.
    pub fn watch(&self, device: DeviceName, output: Arc<str>) {
        self.send(Command::Watch((device, output)));
    }

    /// Once the last write has arrived, the output is written no more, until it is given a new one.
    pub fn leave_alone(&self, device: DeviceName, output: Arc<str>) {
        self.send(Command::LeaveAlone((device, output)));
    }

    /// Moves the end of the last write's lease, or of its hold.
    pub fn renew(&self, device: &DeviceName, output: &Arc<str>, expires: Duration, taken: Option<Duration>) {
        self.send(Command::Renew((device.clone(), output.clone()), expires, taken));
    }

    /// The command that was reported as pending can no longer be forgotten, and so may be sent.
    pub fn note_recorded(&self, device: DeviceName, output: Arc<str>, version: u64, sending: Sending) {
        self.send(Command::Recorded((device, output), version, sending));
    }

    /// Gives the device's last writes a chance to arrive, and then writes to it no more, until it is given a new one.
    /// [`Event::LetGo`] follows once nothing that was sent can still reach it.
    pub fn let_go(&self, device: DeviceName) {
        self.send(Command::LetGo(device));
    }

    /// While it is among these, a Modbus device that is out of reach is not let go until it has its fail-safes, for up to a day.
    pub fn wait_for_failsafes(&self, devices: BTreeSet<DeviceName>) {
        self.send(Command::WaitForFailsafes(devices));
    }

    /// The gateway has written every output that its last start may have left a setpoint at. So equipment that has been
    /// removed meanwhile is forgotten, once it has taken the fail-safes of those writes.
    pub fn note_start_is_over(&self) {
        self.send(Command::StartIsOver);
    }

    /// Waits until each output's newest write has arrived or failed. False if that takes longer than `patience`.
    pub fn flush(&self, patience: Duration) -> bool {
        let (done, is_done) = std::sync::mpsc::channel();
        self.send(Command::Flush(done));
        is_done.recv_timeout(patience).is_ok()
    }

    /// As [`Drivers::flush`], for the last time. Attempts can fail at once, so a device that is out of reach is given a while more.
    pub fn finish(&self, patience: Duration) -> bool {
        let (give_up, (done, is_done)) = (now() + ledger::LONGEST_FAREWELL.min(patience), std::sync::mpsc::channel());
        let is_settled = self.flush(patience);
        self.send(Command::Linger(done));
        // The answer takes a moment, even if there is nothing to wait for.
        let is_reached = is_done.recv_timeout(give_up.saturating_sub(now()).max(Duration::from_millis(100))).is_ok();
        let (saved, is_saved) = std::sync::mpsc::channel();
        self.send(Command::CloseRoster(saved));
        let _ = is_saved.recv_timeout(LONGEST_SAVE);
        is_reached && is_settled
    }

    /// Call this after each wake-up, until it gives `None`.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.statuses.try_recv().ok().or_else(|| self.samples.take().map(Event::Samples))
    }

    fn send(&self, command: Command) {
        assert!(self.commands.send(command).is_ok(), "the drivers' thread outlives its handle");
    }
}

impl Drop for Drivers {
    /// Waits for the sockets and ports to close, so that a successor can open them.
    fn drop(&mut self) {
        let _ = self.commands.send(Command::Stop);
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
