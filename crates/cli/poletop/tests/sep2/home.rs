//! One device, as its client speaks for it. Each request has a connection of its own.

use std::io;
use std::net::SocketAddr;
use std::time::SystemTime;

use poletop_rooftops::{self as client, Answer, Client, NS};
use poletop_sep2::Lfdi;
use poletop_sep2::tls::{self, Identity};

use crate::rig::eventually;

#[derive(Clone)]
pub struct Home {
    pub identity: Identity,
    pub lfdi: Lfdi,
    pub server: SocketAddr,
}

/// One that has been neither cancelled nor superseded.
#[derive(Debug)]
pub struct Control {
    pub mrid: String,
    pub created: i64,
    pub start: i64,
    pub end: i64,
    pub export_w: u32,
}

pub fn unix_s() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64
}

impl Home {
    pub fn new() -> Home {
        let identity = client::identity();
        Home { lfdi: client::lfdi(&identity), identity, server: poletop_ports::unused() }
    }

    pub fn at(&self, server: SocketAddr) -> Home {
        Home { server, ..self.clone() }
    }

    /// A path that does not begin with a slash is the device's own.
    pub fn ask(&self, method: &str, path: &str, body: &str) -> io::Result<Answer> {
        let path = if path.starts_with('/') { path.to_owned() } else { format!("/edev/{}/{path}", self.lfdi) };
        Client::over(client::socket(self.server)?, Some(&self.identity), tls::provider()).try_ask(method, &path, body)
    }

    /// `None` if it is refused in any way.
    pub fn get(&self, path: &str) -> Option<Answer> {
        self.ask("GET", path, "").ok().filter(|answer| answer.status == 200)
    }

    pub fn try_to_register(&self) -> Option<u16> {
        let body = format!("<EndDevice {NS}><lFDI>{}</lFDI><sFDI>{}</sFDI></EndDevice>", self.lfdi, self.lfdi.sfdi());
        Some(self.ask("POST", "/edev", &body).ok()?.status)
    }

    /// A busy machine may take too long over a save, which then shows as a conflict.
    pub fn register(&self) {
        assert!([201, 409].contains(&eventually(|| self.try_to_register().filter(|&status| status != 503))));
    }

    pub fn claim(&self, nmi: &str) -> u16 {
        let id = format!("<connectionPointId>{nmi}</connectionPointId>");
        let body = format!(r#"<ConnectionPoint xmlns="https://csipaus.org/ns">{id}</ConnectionPoint>"#);
        eventually(|| Some(self.ask("PUT", "cp", &body).unwrap().status).filter(|&status| status != 503))
    }

    pub fn controls(&self) -> Option<Vec<Control>> {
        let list = self.get("derp/1/derc?l=255")?;
        let [mrids, created, statuses, starts, lengths, watts] =
            ["mRID", "creationTime", "currentStatus", "start", "duration", "value"].map(|it| list.all(it));
        let control = |at: usize| {
            let (start, length): (i64, i64) = (starts[at].parse().unwrap(), lengths[at].parse().unwrap());
            let (created, export_w) = (created[at].parse().unwrap(), watts[at].parse().unwrap());
            Control { mrid: mrids[at].clone(), created, start, end: start + length, export_w }
        };
        Some((0..mrids.len()).filter(|&at| ["0", "1"].contains(&&*statuses[at])).map(control).collect())
    }

    pub fn running(&self) -> Option<Control> {
        self.controls()?.into_iter().find(|control| control.start <= unix_s())
    }

    #[track_caller]
    pub fn wait_for(&self, export_w: u32) -> Control {
        eventually(|| self.running().filter(|control| control.export_w == export_w))
    }

    pub fn default_w(&self) -> Option<u32> {
        Some(self.get("derp/1/dderc")?.all("value")[0].parse().unwrap())
    }

    pub fn say_started(&self, control: &Control) {
        let fields = format!(
            "<endDeviceLFDI>{}</endDeviceLFDI><status>2</status><subject>{}</subject>",
            self.lfdi, control.mrid
        );
        assert_eq!(
            self.ask("POST", "rsp", &format!("<DERControlResponse {NS}>{fields}</DERControlResponse>")).unwrap().status,
            201
        );
    }

    /// A reading of the whole site, in the standard's unit with this code.
    pub fn post(&self, unit: u8, value: i32, start: i64) {
        self.post_as(3, unit, value, start);
    }

    pub fn post_as(&self, role: u8, unit: u8, value: i32, start: i64) {
        let (own, device) = (format!("{}{role:02X}", &self.lfdi.to_string()[..16]), self.lfdi);
        let point = format!(
            "<mRID>{own}</mRID><roleFlags>{role:02X}</roleFlags><serviceCategoryKind>0</serviceCategoryKind><status>1</status>"
        );
        let reading =
            format!("<timePeriod><duration>0</duration><start>{start}</start></timePeriod><value>{value}</value>");
        let meter = format!(
            "<mRID>{own}{unit:02X}</mRID><Reading>{reading}</Reading><ReadingType><uom>{unit}</uom></ReadingType>"
        );
        let body = format!(
            "<MirrorUsagePoint {NS}>{point}<deviceLFDI>{device}</deviceLFDI><MirrorMeterReading>{meter}</MirrorMeterReading></MirrorUsagePoint>"
        );
        assert!([201, 204].contains(&self.ask("POST", "/mup", &body).unwrap().status));
    }
}
