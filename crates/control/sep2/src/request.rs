//! What a client asks for. Reading it needs nothing of the fleet, so it holds no lock.

use std::fmt;

use hyper::{Method, StatusCode};

use crate::forms::Form;
use crate::mirror::{Point, Posted};
use crate::subscriptions::{Topic, Wish};
use crate::xml::{self, Element, Hex, Parsed};
use crate::{FormKind, Lfdi, Time};

/// A device is found by its LFDI, so a path means the same to a server that has started with nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Path {
    Capability,
    Time,
    Devices,
    Mirrors,
    Of(Lfdi, Part),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Part {
    Device,
    Registration,
    ConnectionPoint,
    Ders,
    Der,
    Form(FormKind),
    Assignments,
    Assignment,
    Programs,
    Program,
    DefaultControl,
    Controls,
    ActiveControls,
    Control(u64),
    Responses,
    Log,
    LogEvent(u64),
    Mirror(Hex),
    /// These two hang from the client's own LFDI.
    Subscriptions,
    Subscription(Topic),
}

const ROOTS: [(&str, Path); 4] =
    [("/dcap", Path::Capability), ("/tm", Path::Time), ("/edev", Path::Devices), ("/mup", Path::Mirrors)];

/// What follows `/edev/LFDI`.
const PARTS: [(&str, Part); 19] = [
    ("", Part::Device),
    ("/rg", Part::Registration),
    ("/cp", Part::ConnectionPoint),
    ("/der", Part::Ders),
    ("/der/1", Part::Der),
    ("/der/1/dercap", Part::Form(FormKind::Capability)),
    ("/der/1/derg", Part::Form(FormKind::Settings)),
    ("/der/1/ders", Part::Form(FormKind::Status)),
    ("/der/1/dera", Part::Form(FormKind::Availability)),
    ("/fsa", Part::Assignments),
    ("/fsa/1", Part::Assignment),
    ("/derp", Part::Programs),
    ("/derp/1", Part::Program),
    ("/derp/1/dderc", Part::DefaultControl),
    ("/derp/1/derc", Part::Controls),
    ("/derp/1/actderc", Part::ActiveControls),
    ("/rsp", Part::Responses),
    ("/lel", Part::Log),
    ("/sub", Part::Subscriptions),
];

fn by_name<T: Copy>(table: &[(&str, T)], name: &str) -> Option<T> {
    table.iter().find(|(listed, _)| *listed == name).map(|(_, value)| *value)
}

fn name_of<T: PartialEq>(table: &[(&'static str, T)], value: T) -> &'static str {
    table.iter().find(|(_, listed)| *listed == value).expect("it is listed").0
}

impl Path {
    /// That of a subscription ends with that of its resource.
    pub(crate) fn parse(text: &str) -> Option<Path> {
        let Some(end) = text.find("/sub/").map(|at| at + "/sub".len()) else { return Path::parse_plain(text) };
        let Path::Of(client, Part::Subscriptions) = Path::parse_plain(&text[..end])? else { return None };
        Some(Path::Of(client, Part::Subscription(Topic::of(Path::parse_plain(&text[end..])?)?)))
    }

    /// Whether a client that reads it has its controls brought up to date. A program says how many it has, and a client may read no further
    /// if that is none.
    pub(crate) fn polled(self) -> Option<Lfdi> {
        let Path::Of(device, part) = self else { return None };
        matches!(part, Part::Programs | Part::Program | Part::Controls | Part::ActiveControls | Part::Control(_))
            .then_some(device)
    }

    /// The same, or its default control.
    pub(crate) fn obeyed(self) -> Option<Lfdi> {
        if let Path::Of(device, Part::DefaultControl) = self { Some(device) } else { self.polled() }
    }

    fn parse_plain(text: &str) -> Option<Path> {
        let Some(rest) = text.strip_prefix("/edev/") else { return by_name(&ROOTS, text) };
        let (device, rest) = rest.split_at_checked(40)?;
        let part = by_name(&PARTS, rest).or_else(|| match rest.rsplit_once('/')? {
            ("/derp/1/derc", id) => Some(Part::Control(Hex::parse(id, 8)?.value as u64)),
            ("/lel", id) => id.parse().ok().map(Part::LogEvent),
            ("/mup", mrid) => Hex::parse(mrid, 16).map(Part::Mirror),
            _ => None,
        });
        Some(Path::Of(device.parse().ok()?, part?))
    }
}

impl fmt::Display for Path {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Path::Of(device, Part::Control(id)) => write!(f, "/edev/{device}/derp/1/derc/{id:X}"),
            Path::Of(device, Part::LogEvent(id)) => write!(f, "/edev/{device}/lel/{id}"),
            Path::Of(device, Part::Mirror(mrid)) => write!(f, "/edev/{device}/mup/{mrid}"),
            Path::Of(client, Part::Subscription(topic)) => write!(f, "/edev/{client}/sub{}", topic.path()),
            Path::Of(device, part) => write!(f, "/edev/{device}{}", name_of(&PARTS, part)),
            root => f.write_str(name_of(&ROOTS, root)),
        }
    }
}

/// The most that `results` can say.
const MOST_RESULTS: usize = 255;

/// Which part of a list is wanted.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Page {
    pub(crate) start: usize,
    pub(crate) limit: usize,
    /// Only for lists that are in order of time. `start` counts from there.
    pub(crate) after: Time,
}

impl Page {
    pub(crate) fn first(limit: u32) -> Page {
        Page { start: 0, limit: MOST_RESULTS.min(limit as usize), after: Time::MIN }
    }

    fn parse(query: &str) -> Parsed<Page> {
        const DEFAULT: usize = 1;
        fn first<T: std::str::FromStr>(query: &str, key: &str, otherwise: T) -> Parsed<T> {
            let value = query.split('&').find_map(|pair| pair.strip_prefix(key)?.strip_prefix('='));
            value.map_or(Ok(otherwise), str::parse).map_err(|_| Refusal::Invalid(format!("`{key}` is not a number")))
        }
        let limit = first(query, "l", DEFAULT)?.min(MOST_RESULTS);
        Ok(Page { start: first(query, "s", 0)?, limit, after: first(query, "a", Time::MIN)? })
    }
}

#[derive(Debug)]
pub(crate) enum Request {
    Get(Path, Page),
    /// With no LFDI, a client registers itself.
    Register {
        device: Option<Lfdi>,
        sfdi: u64,
        category: Option<u32>,
    },
    Change(Lfdi, Change),
    /// Each with the client whose list it names.
    Subscribe(Lfdi, Wish),
    Unsubscribe(Lfdi, Topic),
}

/// Something done to one device.
#[derive(Debug)]
pub(crate) enum Change {
    ConnectionPoint(String),
    Form(Form),
    Response { subject: u128, status: Option<u8>, at: Option<Time> },
    Mirror(Point, Vec<Posted>),
    Readings(Hex, Vec<Posted>),
    DeleteMirror(Hex),
}

impl Request {
    /// The device that it is about, which only a client that has registered that would know of.
    pub(crate) fn device(&self) -> Option<Lfdi> {
        match *self {
            Request::Get(Path::Of(_, Part::Subscriptions | Part::Subscription(_)), _) => None,
            Request::Get(Path::Of(device, _), _) | Request::Change(device, _) => Some(device),
            _ => None,
        }
    }

    pub(crate) fn parse(method: &Method, path: &str, query: &str, body: &[u8]) -> Parsed<Request> {
        match (method, Path::parse(path).ok_or(Refusal::NotFound)?) {
            (&Method::GET | &Method::HEAD, path) => Ok(Request::Get(path, Page::parse(query)?)),
            (&Method::POST, Path::Devices) => xml::parse(body, registration),
            (&Method::POST, Path::Mirrors) => {
                let (point, posted) = xml::parse(body, Point::read)?;
                Ok(Request::Change(point.device, Change::Mirror(point, posted)))
            }
            (&Method::POST, Path::Of(client, Part::Subscriptions)) => {
                Ok(Request::Subscribe(client, xml::parse(body, Wish::read)?))
            }
            (&Method::DELETE, Path::Of(client, Part::Subscription(topic))) => Ok(Request::Unsubscribe(client, topic)),
            (_, Path::Of(device, part)) => Ok(Request::Change(device, Change::parse(method, device, part, body)?)),
            _ => Err(Refusal::WrongMethod),
        }
    }
}

impl Change {
    fn parse(method: &Method, device: Lfdi, part: Part, body: &[u8]) -> Parsed<Change> {
        let form = |kind| xml::parse(body, |root| Form::read(kind, root)).map(Change::Form);
        match (method, part) {
            (&Method::PUT | &Method::POST, Part::ConnectionPoint) => xml::parse(body, |root| {
                let id =
                    root.expect("csipaus:ConnectionPoint")?.required("csipaus:connectionPointId", |id| id.text(32));
                id.map(Change::ConnectionPoint)
            }),
            (&Method::PUT, Part::Form(kind)) => form(kind),
            (&Method::POST, Part::Log) => form(FormKind::LogEvent),
            (&Method::POST, Part::Responses) => xml::parse(body, |root| response(root, device)),
            (&Method::POST, Part::Mirror(mrid)) => Ok(Change::Readings(mrid, xml::parse(body, Posted::read_root)?)),
            (&Method::DELETE, Part::Mirror(mrid)) => Ok(Change::DeleteMirror(mrid)),
            _ => Err(Refusal::WrongMethod),
        }
    }
}

fn registration(root: Element) -> Parsed<Request> {
    let root = root.expect("EndDevice")?;
    Ok(Request::Register {
        device: root.optional("lFDI", Element::value)?,
        sfdi: root.required("sFDI", Element::value)?,
        category: root.optional("deviceCategory", |bits| bits.hex(4))?.map(|bits| bits.value as u32),
    })
}

fn response(root: Element, device: Lfdi) -> Parsed<Change> {
    let root = if root.is("Response") { root } else { root.expect("DERControlResponse")? };
    if root.required("endDeviceLFDI", Element::value::<Lfdi>)? != device {
        return Err(Refusal::Invalid("endDeviceLFDI is not the device that the control is for".into()));
    }
    let status = root.optional("status", |status| match status.value()? {
        known @ (1..=14 | 252..=254) => Ok(known),
        _ => Err(status.invalid()),
    })?;
    let subject = root.required("subject", |mrid| mrid.hex(16))?.value;
    Ok(Change::Response { subject, status, at: root.optional("createdDateTime", Element::value)? })
}

/// The standard's `Error` has no room for the reasons, so they go to the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    Malformed(String),
    Invalid(String),
    Forbidden,
    /// Also for another client's device, so that nobody learns which exist.
    NotFound,
    WrongMethod,
    Conflict,
    TooLarge,
    TooMany,
    Unavailable,
    /// The server cannot say just now. It hangs up, since clients try a server that is down again, and some give up at an error.
    Silence,
}

impl Refusal {
    /// `None` if it is no mistake of the client's, or of the grid model's.
    pub(crate) fn cause(&self) -> Option<&str> {
        match self {
            Refusal::Malformed(cause) | Refusal::Invalid(cause) => Some(cause),
            Refusal::Forbidden => Some("the grid model does not give it the device that it speaks for"),
            Refusal::WrongMethod => Some("the resource does not take its method"),
            Refusal::TooLarge => Some("its request is too large"),
            Refusal::TooMany => Some("it makes too many requests"),
            Refusal::NotFound | Refusal::Conflict | Refusal::Unavailable | Refusal::Silence => None,
        }
    }

    pub(crate) fn status(&self) -> StatusCode {
        match self {
            Refusal::Malformed(_) | Refusal::Invalid(_) => StatusCode::BAD_REQUEST,
            Refusal::Forbidden => StatusCode::FORBIDDEN,
            Refusal::NotFound => StatusCode::NOT_FOUND,
            Refusal::WrongMethod => StatusCode::METHOD_NOT_ALLOWED,
            Refusal::Conflict => StatusCode::CONFLICT,
            Refusal::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Refusal::TooMany => StatusCode::TOO_MANY_REQUESTS,
            Refusal::Unavailable | Refusal::Silence => StatusCode::SERVICE_UNAVAILABLE,
        }
    }

    pub(crate) fn body(&self) -> String {
        let reason = match self {
            Refusal::Malformed(_) => 0,
            Refusal::Invalid(_) => 1,
            _ => return String::new(),
        };
        let mut writer = xml::Writer::default();
        writer.element("Error", &[], |writer| writer.leaf("reasonCode", reason));
        writer.finish()
    }
}
