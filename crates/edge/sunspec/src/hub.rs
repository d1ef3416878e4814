//! The gateway that the controller talks to. It waits for no device: each has a task of its own, while it is claimed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use poletop_device::{ConnectionId, DeviceId, DeviceTime, Effect, Event, Gateway, LinkEvent, Offered, ToDevice};
use poletop_number::Number;
use poletop_plan::ControllerId;
use tokio::sync::mpsc::{UnboundedReceiver, WeakUnboundedSender};
use tokio::sync::watch;
use tokio::task::AbortHandle;

use crate::limit::Order;
use crate::session::{Sample, Session};
use crate::{Device, Place};

/// There is no other to tell it from.
const THIS_CONTROLLER: ControllerId = ControllerId(0);
const LIMIT: &str = "limit";
/// No grid runs at this: the nominal voltage is wrong, or the device is.
const HIGHEST_PU: f64 = 1.5;
const LONGEST_SLEEP: Duration = Duration::from_secs(60);

pub enum Input {
    Open(ConnectionId),
    Messages(ConnectionId, Vec<ToDevice>),
    Close(ConnectionId),
    Sample { equipment: usize, sample: Sample },
}

pub struct Hub {
    started: Instant,
    gateway: Gateway,
    equipment: Vec<Equipment>,
    /// The last write to each device's limit.
    orders: BTreeMap<DeviceId, Order>,
    power: Arc<Offered>,
    voltage: Arc<Offered>,
    /// Weak, so that the inbox closes with the driver's handle.
    inputs: WeakUnboundedSender<Input>,
    outbox: Sender<(ConnectionId, LinkEvent)>,
    has_news: bool,
}

/// What answers at one place, and the rows that it stands for, with their nominal voltages.
struct Equipment {
    place: Place,
    devices: Vec<(DeviceId, Option<f64>)>,
    task: Option<Task>,
}

/// Dropping it closes the connection, which a standby may be waiting for.
struct Task {
    orders: watch::Sender<Option<Order>>,
    handle: AbortHandle,
}

impl Drop for Task {
    fn drop(&mut self) {
        self.handle.abort();
    }
}

impl Hub {
    pub fn new(
        devices: &[Device],
        inputs: WeakUnboundedSender<Input>,
        outbox: Sender<(ConnectionId, LinkEvent)>,
    ) -> Hub {
        let (mut gateway, mut by_place) = (Gateway::default(), BTreeMap::<_, Vec<_>>::new());
        for device in devices {
            let id = gateway.add_device(device.name.clone());
            by_place.entry(device.place.clone()).or_default().push((id, device.nominal_v));
        }
        Hub {
            started: Instant::now(),
            equipment: by_place.into_iter().map(|(place, devices)| Equipment { place, devices, task: None }).collect(),
            orders: BTreeMap::new(),
            power: Offered::new("power", &["kw", "limit_kw"]),
            voltage: Offered::new("voltage", &["pu"]),
            has_news: false,
            gateway,
            inputs,
            outbox,
        }
    }

    pub async fn run(mut self, mut inbox: UnboundedReceiver<Input>, wake: impl Fn()) {
        loop {
            let due = self.gateway.poll_timeout().map_or(Instant::now() + LONGEST_SLEEP, |due| self.instant(due));
            match tokio::time::timeout_at(due.into(), inbox.recv()).await {
                Ok(Some(input)) => self.handle(input),
                Ok(None) => return,
                Err(_) => self.gateway.handle_timeout(self.time(Instant::now())),
            }
            self.drain();
            if inbox.is_empty() && std::mem::take(&mut self.has_news) {
                wake();
            }
        }
    }

    fn time(&self, instant: Instant) -> DeviceTime {
        DeviceTime((instant - self.started).as_micros() as u64)
    }

    fn instant(&self, time: DeviceTime) -> Instant {
        self.started + Duration::from_micros(time.0)
    }

    fn handle(&mut self, input: Input) {
        let now = self.time(Instant::now());
        match input {
            Input::Sample { equipment, sample } => return self.report(equipment, sample),
            Input::Open(link) => {
                self.gateway.handle_opened(now, link, THIS_CONTROLLER);
                self.tell(link, LinkEvent::Opened);
            }
            Input::Close(link) => self.gateway.handle_closed(link),
            Input::Messages(link, messages) => {
                let handled =
                    messages.into_iter().try_for_each(|message| self.gateway.handle_message(now, link, message));
                if let Err(violation) = handled {
                    tracing::warn!(%violation, "the SunSpec driver closed a link");
                    self.gateway.handle_closed(link);
                    self.tell(link, LinkEvent::Closed);
                }
            }
        }
        self.drain();
        (0..self.equipment.len()).for_each(|equipment| self.direct(equipment));
    }

    fn report(&mut self, equipment: usize, sample: Sample) {
        let taken = self.time(sample.taken);
        for &(device, nominal_v) in &self.equipment[equipment].devices {
            if let Some((kw, limit_kw)) = sample.kw.zip(sample.limit_kw) {
                self.gateway.handle_reading(device, &self.power, taken, &[kw, limit_kw]);
            }
            let pu = sample.volts.zip(nominal_v).map(|(volts, nominal)| volts.to_f64() / nominal);
            if let Some(pu) = pu.filter(|&pu| pu < HIGHEST_PU) {
                self.gateway.handle_reading(device, &self.voltage, taken, &[Number::from_f64(pu)]);
            }
        }
    }

    /// A lapse needs nothing done here, as an order says when it ends.
    fn drain(&mut self) {
        while let Some(event) = self.gateway.poll_event() {
            match event {
                Event::Send { connection, message } => self.tell(connection, LinkEvent::Message(message)),
                Event::Actuate(write) if &*write.output == LIMIT && matches!(write.effect, Effect::Applied { .. }) => {
                    let (setpoint, expires) = (write.setpoint, self.instant(write.setpoint.expires));
                    self.orders
                        .insert(write.device, Order { kw: setpoint.value, failsafe_kw: setpoint.failsafe, expires });
                }
                Event::Actuate(_) => {}
                Event::Close(link) => self.tell(link, LinkEvent::Closed),
            }
        }
    }

    fn tell(&mut self, link: ConnectionId, event: LinkEvent) {
        self.has_news |= self.outbox.send((link, event)).is_ok();
    }

    /// Starts or ends the equipment's task, and brings its order up to date.
    fn direct(&mut self, at: usize) {
        let devices = self.equipment[at].devices.iter().map(|&(device, _)| device);
        let held: Vec<_> = devices.filter(|&device| self.gateway.is_held(device)).collect();
        if held.is_empty() {
            return self.equipment[at].task = None;
        }
        let order = held.into_iter().find_map(|device| self.renewed_order(device));
        let Equipment { place, task, .. } = &mut self.equipment[at];
        let task = task.get_or_insert_with(|| {
            let (inputs, (orders, inbox)) = (self.inputs.clone(), watch::channel(None));
            let report =
                move |sample| drop(inputs.upgrade().map(|hub| hub.send(Input::Sample { equipment: at, sample })));
            Task { orders, handle: tokio::spawn(Session::new(place.clone(), inbox, report).run()).abort_handle() }
        });
        task.orders.send_if_modified(|old| std::mem::replace(old, order) != order);
    }

    fn renewed_order(&mut self, device: DeviceId) -> Option<Order> {
        let renewed = self.gateway.expiry(device, LIMIT).map(|expiry| self.instant(expiry));
        let order = self.orders.get_mut(&device)?;
        order.expires = renewed.unwrap_or(order.expires);
        Some(*order)
    }
}
