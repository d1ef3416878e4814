//! Writes each resource that a client can read. A device has one DER, one set of assignments and one program.

use std::fmt::Display;

use crate::controls::{Control, Status};
use crate::fleet::{Client, Fleet, Logged, Served};
use crate::identity::{Mrid, digest};
use crate::mirror::Point;
use crate::request::{Page, Part, Path, Refusal};
use crate::subscriptions::{Subscriber, Topic};
use crate::xml::{Parsed, Writer};
use crate::{FormKind, Lfdi, Output, Role, Settings, Time, Values};

impl Fleet {
    pub(crate) fn write_resource(
        &mut self,
        w: &mut Writer,
        client: Lfdi,
        path: Path,
        page: Page,
        now: Time,
    ) -> Parsed<()> {
        if let Some(device) = path.obeyed() {
            self.show(client, device, |Served { controls, device, .. }| {
                // A program says nothing of limits, and an aggregator that cannot read one goes on to no other.
                if controls.is_unknown() && !matches!(path, Path::Of(_, Part::Programs | Part::Program)) {
                    return Err(Refusal::Silence);
                }
                controls.note_that_it_is_read();
                if path.polled().is_some() && !(page.start > 0 && controls.is_being_read(now)) {
                    controls.poll(now, &device.terms);
                }
                Ok(())
            })??;
        }
        if let Some(subscriber) = self.subscribers.get_mut(&client).filter(|_| path == Path::Devices) {
            subscriber.lacks_a_change = Some(false);
        }
        let (settings, subscriber) = (self.settings, self.subscribers.get(&client));
        let Client { devices, mirrors, role, .. } = &self.clients[&client];
        let subscriptions = subscriber.map(|it| it.topics.len());
        let tree = |device| self.shown(client, device).map(|served| Tree { served, settings, subscriptions, now });
        let listed = |device| tree(device).expect("it is listed");
        // An aggregator's subscriptions hang from an EndDevice of its own, which comes first.
        let own = subscriptions.filter(|_| *role == Role::Aggregator && tree(client).is_err());
        let device_count = devices.len() + usize::from(own.is_some());
        let list = |name, poll_s| List {
            name,
            path,
            poll_s: Some(poll_s),
            page,
            is_subscribable: subscriber.is_some() && Topic::of(path).is_some(),
        };
        match (path, own) {
            (Path::Capability, _) => {
                w.element("DeviceCapability", &[("href", &path), ("pollRate", &settings.capability_poll_s)], |w| {
                    link(w, "TimeLink", Path::Time);
                    list_link(w, "EndDeviceListLink", Path::Devices, device_count);
                    list_link(w, "MirrorUsagePointListLink", Path::Mirrors, mirrors.len());
                });
            }
            (Path::Time, _) => time(w, now, settings.capability_poll_s),
            (Path::Devices, _) => {
                list("EndDeviceList", settings.devices_poll_s).write(w, device_count, device_count, |w, nth| match own
                    .filter(|_| nth == 0)
                {
                    Some(subscriptions) => aggregator(w, client, subscriptions),
                    None => listed(devices[nth - usize::from(own.is_some())].1).device(w),
                })
            }
            (Path::Mirrors, _) => {
                list("MirrorUsagePointList", settings.mirrors_poll_s).write(
                    w,
                    mirrors.len(),
                    mirrors.len(),
                    |w, nth| {
                        let (mrid, tree) = (mirrors[nth].0, listed(mirrors[nth].1));
                        tree.mirror(w, &tree.served.mirror(mrid.0).expect("it is listed").0);
                    },
                );
            }
            (Path::Of(lfdi, Part::Device), Some(subscriptions)) if lfdi == client => {
                aggregator(w, client, subscriptions)
            }
            (Path::Of(lfdi, Part::Subscriptions), _) if lfdi == client => {
                let subscriber @ Subscriber { topics, .. } = subscriber.ok_or(Refusal::NotFound)?;
                // A subscriber stops polling its controls, so only this list tells it that a restart has ended its subscriptions.
                let poll_s =
                    devices.front().map_or(settings.devices_poll_s, |it| listed(it.1).served.device.terms.poll_s);
                list("SubscriptionList", poll_s).write(w, topics.len(), topics.len(), |w, nth| {
                    subscriber.write(w, client, topics[nth]).expect("it is listed");
                });
            }
            (Path::Of(lfdi, Part::Subscription(topic)), _) if lfdi == client => {
                subscriber.ok_or(Refusal::NotFound)?.write(w, client, topic)?;
            }
            (Path::Of(device, part), _) => tree(device)?.part(w, part, page)?,
        }
        Ok(())
    }

    /// The client has this resource as it was then.
    pub(crate) fn note_poll(&mut self, client: Lfdi, path: Path, then: Time) {
        if let Some(served) = path.polled().and_then(|device| self.owned(client, device).ok()) {
            served.controls.polled = served.controls.polled.max(Some(then));
        }
    }
}

/// Says that a resource takes subscriptions with no condition.
const SUBSCRIBABLE: (&str, &dyn Display) = ("subscribable", &1);

fn aggregator(w: &mut Writer, client: Lfdi, subscriptions: usize) {
    w.element("EndDevice", &[("href", &Path::Of(client, Part::Device))], |w| {
        w.leaf("lFDI", client);
        w.leaf("sFDI", client.sfdi());
        w.leaf("changedTime", 0);
        list_link(w, "SubscriptionListLink", Path::Of(client, Part::Subscriptions), subscriptions);
    });
}

fn link(w: &mut Writer, name: &str, path: Path) {
    w.empty(name, &[("href", &path)]);
}

fn list_link(w: &mut Writer, name: &str, path: Path, all: usize) {
    w.empty(name, &[("href", &path), ("all", &all)]);
}

fn time(w: &mut Writer, now: Time, poll_s: u32) {
    const SET_FROM_AN_AUTHORITATIVE_SOURCE: u8 = 4;
    w.element("Time", &[("href", &Path::Time), ("pollRate", &poll_s)], |w| {
        w.leaf("currentTime", now);
        for name in ["dstEndTime", "dstOffset", "dstStartTime"] {
            w.leaf(name, 0);
        }
        w.leaf("quality", SET_FROM_AN_AUTHORITATIVE_SOURCE);
        w.leaf("tzOffset", 0);
    });
}

struct List {
    name: &'static str,
    path: Path,
    poll_s: Option<u32>,
    page: Page,
    is_subscribable: bool,
}

impl List {
    /// `all` counts the whole list, and `chosen` those that are late enough for the page, which `item` is asked for by number.
    fn write(&self, w: &mut Writer, all: usize, chosen: usize, item: impl Fn(&mut Writer, usize)) {
        let shown = self.page.start..self.page.start.saturating_add(self.page.limit).min(chosen);
        let results = shown.len();
        let mut attributes: Vec<(&str, &dyn Display)> =
            vec![("href", &self.path), ("all", &all), ("results", &results)];
        attributes.extend(self.poll_s.as_ref().map(|poll_s| ("pollRate", poll_s as &dyn Display)));
        attributes.extend(self.is_subscribable.then_some(SUBSCRIBABLE));
        w.element(self.name, &attributes, |w| shown.for_each(|nth| item(w, nth)));
    }
}

/// All that hangs from one device.
struct Tree<'a> {
    served: &'a Served,
    settings: Settings,
    /// How many its client has, if it may have any.
    subscriptions: Option<usize>,
    now: Time,
}

impl Tree<'_> {
    fn path(&self, part: Part) -> Path {
        Path::Of(self.served.device.lfdi, part)
    }

    fn mrid(&self, content: u64) -> Mrid {
        Mrid::new(content, self.served.device.lfdi, self.settings.enterprise)
    }

    fn part(&self, w: &mut Writer, part: Part, page: Page) -> Parsed<()> {
        let Served { device, controls, forms, log, .. } = self.served;
        let path = self.path(part);
        let is_subscribable = self.subscriptions.is_some() && Topic::of(path).is_some();
        let list = |name, poll_s| List { name, path, poll_s, page, is_subscribable };
        match part {
            Part::Device => self.device(w),
            Part::Registration => w.element("Registration", &[("href", &path)], |w| {
                w.leaf("dateTimeRegistered", device.registered);
                w.leaf("pIN", device.pin);
            }),
            Part::ConnectionPoint => {
                let id = device.connection_point.as_ref().ok_or(Refusal::NotFound)?;
                w.element("csipaus:ConnectionPoint", &[("href", &path)], |w| w.leaf("csipaus:connectionPointId", id));
            }
            Part::Ders => list("DERList", Some(self.settings.ders_poll_s)).write(w, 1, 1, |w, _| self.der(w)),
            Part::Der => self.der(w),
            Part::Form(kind) => {
                let children = forms.get(&kind).ok_or(Refusal::NotFound)?;
                w.element(kind.element(), &[("href", &path)], |w| w.insert(children));
            }
            Part::Assignments => {
                let list = list("FunctionSetAssignmentsList", Some(self.settings.assignments_poll_s));
                list.write(w, 1, 1, |w, _| self.assignment(w));
            }
            Part::Assignment => self.assignment(w),
            Part::Programs => list("DERProgramList", Some(device.terms.poll_s)).write(w, 1, 1, |w, _| self.program(w)),
            Part::Program => self.program(w),
            Part::DefaultControl => self.default_control(w),
            Part::Controls | Part::ActiveControls => {
                let all = controls.listed().iter().filter(|control| part == Part::Controls || self.is_active(control));
                let chosen: Vec<_> = all.clone().filter(|control| control.takes_effect() > page.after).collect();
                list("DERControlList", None).write(w, all.count(), chosen.len(), |w, nth| self.control(w, chosen[nth]));
            }
            Part::Control(id) => {
                self.control(w, controls.listed().iter().find(|control| control.id == id).ok_or(Refusal::NotFound)?);
            }
            Part::Subscriptions | Part::Subscription(_) => return Err(Refusal::NotFound),
            Part::Responses => return Err(Refusal::WrongMethod),
            Part::Log => {
                let chosen = log.partition_point(|logged| logged.created > page.after);
                list("LogEventList", None).write(w, log.len(), chosen, |w, nth| self.logged(w, &log[nth]));
            }
            Part::LogEvent(id) => self.logged(w, log.iter().find(|logged| logged.id == id).ok_or(Refusal::NotFound)?),
            Part::Mirror(mrid) => self.mirror(w, &self.served.mirror(mrid)?.0),
        }
        Ok(())
    }

    fn device(&self, w: &mut Writer) {
        let device = &self.served.device;
        w.element("EndDevice", &[("href", &self.path(Part::Device))], |w| {
            list_link(w, "DERListLink", self.path(Part::Ders), 1);
            w.leaf_if_any("deviceCategory", device.category.map(|bits| format!("{bits:08X}")));
            w.leaf("lFDI", device.lfdi);
            list_link(w, "LogEventListLink", self.path(Part::Log), self.served.log.len());
            w.leaf("sFDI", device.lfdi.sfdi());
            w.leaf("changedTime", device.registered);
            w.leaf("enabled", true);
            list_link(w, "FunctionSetAssignmentsListLink", self.path(Part::Assignments), 1);
            w.leaf("postRate", device.terms.post_s);
            link(w, "RegistrationLink", self.path(Part::Registration));
            if let Some(count) = self.subscriptions.filter(|_| device.lfdi == device.owner) {
                list_link(w, "SubscriptionListLink", self.path(Part::Subscriptions), count);
            }
            link(w, "csipaus:ConnectionPointLink", self.path(Part::ConnectionPoint));
        });
    }

    fn der(&self, w: &mut Writer) {
        w.element("DER", &[("href", &self.path(Part::Der))], |w| {
            for kind in [FormKind::Availability, FormKind::Capability, FormKind::Settings, FormKind::Status] {
                link(w, &format!("{}Link", kind.element()), self.path(Part::Form(kind)));
            }
        });
    }

    fn assignment(&self, w: &mut Writer) {
        w.element("FunctionSetAssignments", &[("href", &self.path(Part::Assignment))], |w| {
            list_link(w, "DERProgramListLink", self.path(Part::Programs), 1);
            link(w, "TimeLink", Path::Time);
            w.leaf("mRID", self.mrid(digest(&(self.served.device.lfdi, "assignments"))));
        });
    }

    fn program(&self, w: &mut Writer) {
        let controls = self.served.controls.listed();
        w.element("DERProgram", &[("href", &self.path(Part::Program))], |w| {
            w.leaf("mRID", self.mrid(digest(&(self.served.device.lfdi, "program"))));
            let active = controls.iter().filter(|control| self.is_active(control)).count();
            list_link(w, "ActiveDERControlListLink", self.path(Part::ActiveControls), active);
            link(w, "DefaultDERControlLink", self.path(Part::DefaultControl));
            list_link(w, "DERControlListLink", self.path(Part::Controls), controls.len());
            w.leaf("primacy", 1);
        });
    }

    /// Its mRID follows its content, since a client may apply it again only when that changes.
    fn default_control(&self, w: &mut Writer) {
        let (values, gradient) = (self.served.controls.failsafes(), self.served.device.terms.gradient);
        let attributes = [("href", &self.path(Part::DefaultControl) as &dyn Display), SUBSCRIBABLE];
        w.element("DefaultDERControl", &attributes[..1 + usize::from(self.subscriptions.is_some())], |w| {
            w.leaf("mRID", self.mrid(digest(&(self.served.device.lfdi, &values, gradient))));
            control_base(w, &values, None);
            w.leaf_if_any("setGradW", gradient);
        });
    }

    fn is_active(&self, control: &Control) -> bool {
        control.status(self.now).0 == Status::Active
    }

    fn control(&self, w: &mut Writer, control: &Control) {
        const RECEIPT: &str = "01";
        const RECEIPT_AND_OUTCOME: &str = "03";
        let asked = if control.asks_only_for_a_receipt { RECEIPT } else { RECEIPT_AND_OUTCOME };
        let (href, reply_to) = (self.path(Part::Control(control.id)), self.path(Part::Responses));
        let (period, (status, since)) = (&control.period, control.status(self.now));
        w.element("DERControl", &[("href", &href), ("replyTo", &reply_to), ("responseRequired", &asked)], |w| {
            w.leaf("mRID", self.mrid(control.id));
            w.leaf("creationTime", control.created);
            w.element("EventStatus", &[], |w| {
                w.leaf("currentStatus", status as u8);
                w.leaf("dateTime", since);
                w.leaf("potentiallySuperseded", false);
            });
            w.element("interval", &[], |w| {
                w.leaf("duration", control.duration_s());
                w.leaf("start", period.start);
            });
            w.leaf_if_any("randomizeStart", Some(period.stagger_s).filter(|stagger_s| *stagger_s > 0));
            control_base(w, &period.values, control.ramp_cs);
        });
    }

    fn logged(&self, w: &mut Writer, logged: &Logged) {
        w.element("LogEvent", &[("href", &self.path(Part::LogEvent(logged.id)))], |w| w.insert(&logged.children));
    }

    fn mirror(&self, w: &mut Writer, point: &Point) {
        w.element("MirrorUsagePoint", &[("href", &self.path(Part::Mirror(point.mrid)))], |w| {
            w.leaf("mRID", point.mrid);
            w.leaf_if_any("description", point.description.as_ref());
            w.leaf("roleFlags", point.role_flags);
            w.leaf("serviceCategoryKind", point.service);
            w.leaf("status", point.status);
            w.leaf("deviceLFDI", point.device);
            w.leaf("postRate", self.served.device.terms.post_s);
        });
    }
}

fn control_base(w: &mut Writer, values: &Values, ramp_cs: Option<u16>) {
    const SWITCHES: [(Output, &str); 2] = [(Output::Connect, "opModConnect"), (Output::Energize, "opModEnergize")];
    const LIMITS: [(Output, &str); 4] = [
        (Output::ImportLimit, "csipaus:opModImpLimW"),
        (Output::ExportLimit, "csipaus:opModExpLimW"),
        (Output::GenerationLimit, "csipaus:opModGenLimW"),
        (Output::LoadLimit, "csipaus:opModLoadLimW"),
    ];
    w.element("DERControlBase", &[], |w| {
        for (output, name) in SWITCHES {
            w.leaf_if_any(name, values.get(&output).map(|value| *value != 0));
        }
        w.leaf_if_any("rampTms", ramp_cs);
        for (name, watts) in LIMITS.into_iter().filter_map(|(output, name)| Some((name, *values.get(&output)?))) {
            let power = (0..).find(|power| watts / 10_u32.pow(*power) <= i16::MAX as u32).expect("10^6 is enough");
            w.element(name, &[], |w| {
                w.leaf("multiplier", power);
                w.leaf("value", watts / 10_u32.pow(power));
            });
        }
    });
}
