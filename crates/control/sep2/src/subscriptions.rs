//! What each client wants to be told of, and which of that is due. There is no I/O here: `notifier` does the telling.
//!
//! A notification is the resource as a poll would give it. So the server polls for the client, whenever something has changed and
//! twice in each of the device's periods, and sends what it finds unless that is what it last delivered.

use std::collections::{BTreeSet, HashMap};
use std::fmt;
use std::str::FromStr;

use hyper::Uri;
use imbl::Vector;
use serde::{Deserialize, Serialize};

use crate::answer::Reply;
use crate::identity::digest;
use crate::records::SUBSCRIPTION;
use crate::request::{Page, Part, Path, Refusal};
use crate::xml::{Element, Parsed, Writer};
use crate::{Fleet, Lfdi, Store, Time};

const AT_ONCE: Time = Time::MIN;
const LONGEST_RETRY_S: Time = 60;
/// Of those that turn out not to have changed, under one hold of the fleet's lock.
const MOST_LOOKS: usize = 32;

/// Where one client's notifications may go. It is the operator's word, so that no client can aim the server at anything else.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Receiver {
    pub(crate) has_tls: bool,
    pub(crate) host: String,
    pub(crate) port: u16,
}

/// A resource that can be subscribed to. A client has one subscription to each at most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Topic {
    Devices,
    Of(Lfdi, u8),
}

/// In the order of their numbers in a [`Topic`].
const PARTS: [Part; 4] = [Part::Assignments, Part::Programs, Part::Controls, Part::DefaultControl];

#[derive(Debug)]
pub(crate) struct Subscriber {
    pub(crate) receiver: Receiver,
    /// In the order of its list.
    pub(crate) topics: Vector<Topic>,
    subscriptions: HashMap<Topic, Subscription>,
    due: BTreeSet<(Time, Topic)>,
    /// Whether its devices have changed since it read their list from this start. `None` if it has not.
    pub(crate) lacks_a_change: Option<bool>,
    /// When its receiver last took a notification.
    heard: Time,
}

/// As the client posted it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Wish {
    pub(crate) topic: Topic,
    level: String,
    limit: u32,
    uri: String,
}

#[derive(Debug)]
struct Subscription {
    wish: Wish,
    /// A digest of what the client has.
    delivered: Option<u64>,
    failures: u8,
    /// Only one notification is on its way at a time, so that they arrive in order.
    is_being_sent: bool,
    due: Time,
}

#[derive(Debug)]
pub(crate) struct Notification {
    pub(crate) uri: Uri,
    pub(crate) body: String,
    topic: Topic,
    made: Time,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Delivery {
    Taken,
    /// The receiver has said that it has no such subscription.
    Disowned,
    Failed,
}

impl Receiver {
    fn of(uri: &Uri) -> Option<Receiver> {
        let has_tls = ["http", "https"].into_iter().position(|it| Some(it) == uri.scheme_str())? == 1;
        let host = uri.authority().filter(|it| !it.as_str().contains('@') && !it.host().is_empty())?.host();
        let port = uri.port_u16().unwrap_or(if has_tls { 443 } else { 80 });
        Some(Receiver { has_tls, host: host.trim_matches(['[', ']']).to_ascii_lowercase(), port })
    }
}

impl FromStr for Receiver {
    type Err = String;

    fn from_str(text: &str) -> Result<Receiver, String> {
        let uri = text.parse::<Uri>().ok().filter(|uri| uri.path() == "/" && uri.query().is_none());
        let refusal =
            || format!("{text:?} is not a scheme and a host with no path, such as https://hooks.example.org:8443");
        uri.as_ref().and_then(Receiver::of).ok_or_else(refusal)
    }
}

impl TryFrom<String> for Receiver {
    type Error = String;

    fn try_from(text: String) -> Result<Receiver, String> {
        text.parse()
    }
}

impl Topic {
    pub(crate) fn of(path: Path) -> Option<Topic> {
        match path {
            Path::Devices => Some(Topic::Devices),
            Path::Of(device, part) => Some(Topic::Of(device, PARTS.iter().position(|it| *it == part)? as u8)),
            _ => None,
        }
    }

    pub(crate) fn path(self) -> Path {
        match self {
            Topic::Devices => Path::Devices,
            Topic::Of(device, part) => Path::Of(device, PARTS[usize::from(part)]),
        }
    }

    /// Some clients discover all their devices again when they are told of any other, and lose a control that comes meanwhile.
    fn is_of_controls(self) -> bool {
        !matches!(self.path(), Path::Devices | Path::Of(_, Part::Assignments))
    }

    pub(crate) fn href(self, client: Lfdi) -> Path {
        Path::Of(client, Part::Subscription(self))
    }
}

impl Wish {
    pub(crate) fn read(root: Element) -> Parsed<Wish> {
        const XML: i64 = 0;
        let root = root.expect("Subscription")?;
        root.required("encoding", |encoding| encoding.within(XML, XML))?;
        root.optional("Condition", |condition| Err::<(), _>(condition.invalid()))?;
        let uri = |element: Element| element.text(255)?.parse::<Uri>().map_err(|_| element.invalid());
        let topic =
            |element: Element| Path::parse(uri(element)?.path()).and_then(Topic::of).ok_or_else(|| element.invalid());
        Ok(Wish {
            topic: root.required("subscribedResource", topic)?,
            level: root.required("level", |level| level.text(16))?,
            limit: root.required("limit", Element::value)?,
            uri: root.required("notificationURI", uri)?.to_string(),
        })
    }
}

impl Subscriber {
    pub(crate) fn write(&self, w: &mut Writer, client: Lfdi, topic: Topic) -> Parsed<()> {
        let Wish { level, limit, uri, .. } = &self.subscriptions.get(&topic).ok_or(Refusal::NotFound)?.wish;
        w.element("Subscription", &[("href", &topic.href(client))], |w| {
            w.leaf("subscribedResource", topic.path());
            w.leaf("encoding", 0);
            w.leaf("level", level);
            w.leaf("limit", limit);
            w.leaf("notificationURI", uri);
        });
        Ok(())
    }

    fn new(receiver: Receiver) -> Subscriber {
        let (topics, subscriptions, due) = Default::default();
        Subscriber { receiver, topics, subscriptions, due, lacks_a_change: None, heard: 0 }
    }

    fn delete_its_records(&self, client: Lfdi, store: &Store) {
        self.topics.iter().for_each(|topic| store.delete(SUBSCRIPTION, topic.href(client)));
    }

    /// Even one that is failing is tried at once, since the change may be a stop.
    fn stir(&mut self, topic: Topic) {
        if self.subscriptions.get(&topic).is_some_and(|it| it.due != AT_ONCE) {
            self.look_by(topic, AT_ONCE);
        }
    }

    fn look_by(&mut self, topic: Topic, due: Time) {
        let Some(subscription) = self.subscriptions.get_mut(&topic) else { return };
        self.due.remove(&(subscription.due, topic));
        subscription.due = subscription.due.min(due);
        if !subscription.is_being_sent && subscription.due < Time::MAX {
            self.due.insert((subscription.due, topic));
        }
    }

    fn remove(&mut self, topic: Topic) -> Option<Subscription> {
        let subscription = self.subscriptions.remove(&topic)?;
        self.due.remove(&(subscription.due, topic));
        self.topics.remove(self.topics.binary_search(&topic).expect("it is listed"));
        Some(subscription)
    }

    /// Whatever has waited longest, once what has changed has been seen to.
    fn take_due(&mut self, now: Time) -> Option<Wish> {
        self.due.first().filter(|(due, _)| *due <= now)?;
        let subscription = self.subscriptions.get_mut(&self.due.pop_first()?.1)?;
        subscription.due = Time::MAX;
        Some(subscription.wish.clone())
    }
}

impl Fleet {
    /// Only these clients may subscribe. One whose receiver changes loses its subscriptions.
    pub fn set_receivers(&mut self, receivers: &HashMap<Lfdi, Receiver>) {
        for (client, ended) in self.subscribers.extract_if(|client, it| receivers.get(client) != Some(&it.receiver)) {
            ended.delete_its_records(client, &self.store);
        }
        for (client, receiver) in receivers {
            self.subscribers.entry(*client).or_insert_with(|| Subscriber::new(receiver.clone()));
        }
    }

    pub(crate) fn end_subscriptions_of(&mut self, client: Lfdi) {
        if let Some(subscriber) = self.subscribers.get_mut(&client) {
            subscriber.delete_its_records(client, &self.store);
            *subscriber = Subscriber::new(subscriber.receiver.clone());
        }
    }

    /// The first notification goes at once, if the resource may have changed since the client read it.
    pub(crate) fn subscribe(&mut self, client: Lfdi, wish: Wish) -> Parsed<Reply> {
        let topic = wish.topic;
        if let Topic::Of(device, _) = topic {
            self.shown(client, device).map_err(|_| Refusal::Invalid("subscribedResource is no resource".into()))?;
        }
        let subscriber = self.subscribers.get_mut(&client).ok_or(Refusal::NotFound)?;
        if wish.uri.parse().ok().and_then(|uri| Receiver::of(&uri)).as_ref() != Some(&subscriber.receiver) {
            return Err(Refusal::Invalid("notificationURI is not at the receiver that the utility knows".into()));
        }
        let old = subscriber.remove(topic);
        self.store.put(SUBSCRIPTION, topic.href(client), &(client, &wish));
        let is_owed = old.as_ref().is_some_and(|old| old.due != Time::MAX || old.is_being_sent);
        let is_being_sent = old.as_ref().is_some_and(|old| old.is_being_sent);
        let subscription = Subscription { wish, delivered: None, failures: 0, is_being_sent, due: Time::MAX };
        subscriber.subscriptions.insert(topic, subscription);
        subscriber.topics.insert_ord(topic);
        if is_owed || topic.is_of_controls() || topic == Topic::Devices && subscriber.lacks_a_change == Some(true) {
            subscriber.stir(topic);
        }
        Ok(if old.is_some() { Reply::Changed } else { Reply::Created }(Some(topic.href(client))))
    }

    pub(crate) fn unsubscribe(&mut self, client: Lfdi, topic: Topic) -> Parsed<Reply> {
        let removed = self.subscribers.get_mut(&client).and_then(|subscriber| subscriber.remove(topic));
        removed.ok_or(Refusal::NotFound)?;
        self.store.delete(SUBSCRIPTION, topic.href(client));
        Ok(Reply::Changed(None))
    }

    /// The device's controls may have changed. So may all else, and its owner's list of devices, if it `is_listed_anew`.
    pub(crate) fn stir(&mut self, device: Lfdi, is_listed_anew: bool) {
        if self.subscribers.is_empty() {
            return;
        }
        let owners = self.devices.get(&device).map(|it| (it.device.owner, is_listed_anew));
        let former = self.former.get(&device).into_iter().flatten().map(|it| (it.device.owner, false));
        for (client, is_listed_anew) in owners.into_iter().chain(former) {
            let Some(subscriber) = self.subscribers.get_mut(&client) else { continue };
            subscriber.lacks_a_change = subscriber.lacks_a_change.map(|lacks| lacks || is_listed_anew);
            let topics = (0..PARTS.len() as u8).map(|part| Topic::Of(device, part)).chain([Topic::Devices]);
            topics.filter(|topic| is_listed_anew || topic.is_of_controls()).for_each(|topic| subscriber.stir(topic));
        }
    }

    pub(crate) fn stir_all(&mut self) {
        for subscriber in self.subscribers.values_mut() {
            subscriber.topics.clone().into_iter().for_each(|topic| subscriber.stir(topic));
        }
    }

    /// The error says whether more are due. Each notification must be followed by [`Fleet::note_delivery`].
    pub(crate) fn next_notification(&mut self, client: Lfdi, now: Time) -> Result<Notification, bool> {
        for _ in 0..MOST_LOOKS {
            let wish = self.subscribers.get_mut(&client).and_then(|it| it.take_due(now)).ok_or(false)?;
            if let Some(notification) = self.look(client, wish, now) {
                return Ok(notification);
            }
        }
        Err(true)
    }

    fn look(&mut self, client: Lfdi, Wish { topic, limit, uri, .. }: Wish, now: Time) -> Option<Notification> {
        const DEFAULT: u8 = 0;
        const RESOURCE_DELETED: u8 = 4;
        let (next_look, uri) = (self.next_look(client, topic, now), uri.parse().ok()?);
        let resource =
            |fleet: &mut Fleet, w: &mut Writer| fleet.write_resource(w, client, topic.path(), Page::first(limit), now);
        let write = |status, resource: &mut dyn FnMut(&mut Writer) -> Parsed<()>| {
            let mut writer = Writer::default();
            let xsi: &dyn fmt::Display = &"http://www.w3.org/2001/XMLSchema-instance";
            writer.element("Notification", &[("xmlns:xsi", xsi)], |w| {
                w.leaf("subscribedResource", topic.path());
                resource(w)?;
                w.leaf("status", status);
                w.leaf("subscriptionURI", topic.href(client));
                Ok(())
            })?;
            Ok(writer.finish())
        };
        let body = write(DEFAULT, &mut |w| resource(self, w.as_resource()));
        let subscriber = self.subscribers.get_mut(&client)?;
        let subscription = subscriber.subscriptions.get_mut(&topic)?;
        match body {
            Ok(body) if subscription.delivered == Some(digest(&body)) => {
                subscriber.look_by(topic, next_look);
                // That is no sign of life, unless the client has given one.
                let heard = subscriber.heard.max(self.clients.get(&client)?.spent.1);
                self.note_poll(client, topic.path(), heard);
                None
            }
            Ok(body) => {
                (subscription.is_being_sent, subscription.due) = (true, next_look);
                Some(Notification { uri, body, topic, made: now })
            }
            Err(Refusal::NotFound) => {
                self.unsubscribe(client, topic).ok()?;
                Some(Notification { uri, body: write(RESOURCE_DELETED, &mut |_| Ok(())).ok()?, topic, made: now })
            }
            // Its controls are unknown, and it is stirred when they are published.
            Err(_) => None,
        }
    }

    /// Only controls change by themselves, as they are renewed. Call it before they are brought up to date.
    fn next_look(&self, client: Lfdi, topic: Topic, now: Time) -> Time {
        let Path::Of(device, Part::Programs | Part::Controls) = topic.path() else { return Time::MAX };
        let Ok(served) = self.shown(client, device) else { return Time::MAX };
        now + if served.controls.may_decide(now) { (Time::from(served.device.terms.poll_s) / 2).max(1) } else { 1 }
    }

    pub(crate) fn note_delivery(&mut self, client: Lfdi, sent: &Notification, delivery: Delivery, now: Time) {
        // A subscriber waits no longer than a client that polls.
        let poll_s =
            sent.topic.path().obeyed().and_then(|it| self.shown(client, it).ok()).map(|it| it.device.terms.poll_s);
        let longest_s = poll_s.map_or(LONGEST_RETRY_S, Time::from).min(LONGEST_RETRY_S);
        let Some(subscriber) = self.subscribers.get_mut(&client) else { return };
        let Some(subscription) = subscriber.subscriptions.get_mut(&sent.topic).filter(|it| it.is_being_sent) else {
            return;
        };
        subscription.is_being_sent = false;
        match delivery {
            // The client has since subscribed again, for somewhere else.
            _ if sent.uri != *subscription.wish.uri => {}
            Delivery::Taken => (subscription.delivered, subscription.failures) = (Some(digest(&sent.body)), 0),
            Delivery::Disowned => return drop(self.unsubscribe(client, sent.topic)),
            // It may have arrived all the same.
            Delivery::Failed => {
                let retry = now + longest_s.min(1 << subscription.failures);
                let has_changed = subscription.due == AT_ONCE;
                (subscription.delivered, subscription.due) = (None, if has_changed { AT_ONCE } else { retry });
                subscription.failures = (subscription.failures + 1).min(8);
            }
        }
        subscriber.look_by(sent.topic, Time::MAX);
        if delivery == Delivery::Taken {
            subscriber.heard = now;
            self.note_poll(client, sent.topic.path(), sent.made);
        }
    }
}
