//! What each board can bear, from the optional columns `link`, `kbit_s`, `cores`, `memory_mb`, `gateway_link` and `gateway_mb` of `controller.csv`.

use poletop_language::{Attachment, Diagnostic, Sheet};
use serde::Serialize;

use super::constants::{DEFAULT_CORES, DEFAULT_MEMORY_MB};
use crate::seats::{PLAN_COLUMN, attachment_in};

/// One way, between controllers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct LinkModel {
    pub delay_ms: f64,
    pub jitter_ms: f64,
    pub loss: f64,
    /// Mean packets lost in a row.
    pub burst: f64,
    pub pole_kbit_s: Option<f64>,
}

impl LinkModel {
    /// Fibre, or good private LTE.
    pub const STANDARD: LinkModel =
        LinkModel { delay_ms: 20.0, jitter_ms: 10.0, loss: 0.01, burst: 1.0, pole_kbit_s: None };
    /// A public network, between a gateway and its hosts.
    pub const CELLULAR: LinkModel = LinkModel { delay_ms: 50.0, jitter_ms: 30.0, loss: 0.03, ..LinkModel::STANDARD };
    /// Poor LTE.
    pub const HARSH: LinkModel =
        LinkModel { delay_ms: 100.0, jitter_ms: 100.0, loss: 0.05, burst: 3.0, pole_kbit_s: Some(256.0) };
    pub const MESH: LinkModel =
        LinkModel { delay_ms: 300.0, jitter_ms: 300.0, loss: 0.05, burst: 1.0, pole_kbit_s: Some(50.0) };

    /// With the worse loss of the two.
    pub(crate) fn or_slower(self, other: LinkModel) -> LinkModel {
        let slower = if self.delay_ms >= other.delay_ms { self } else { other };
        LinkModel { loss: self.loss.max(other.loss), burst: self.burst.max(other.burst), ..slower }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Board {
    link: Option<LinkModel>,
    kbit_s: Option<f64>,
    pub cores: f64,
    pub memory_mb: f64,
    /// How its gateways are attached, unless their own rows say.
    pub gateways: Attachment,
    /// The same for their data plans, in megabytes a month.
    pub gateway_mb: Option<f64>,
}

impl Board {
    /// An empty cell, like a missing column, means the default.
    pub fn read(sheet: &Sheet, row: usize) -> Result<Board, Diagnostic> {
        let given = |name: &str| sheet.column(name).filter(|&column| !sheet.cell(row, column).is_empty());
        let wrong = |name: &str, column: usize, wanted: &str| {
            let title = format!("`{}` is no value for a controller's `{name}`", sheet.cell(row, column));
            Diagnostic::error(title).at(sheet.source(), sheet.cell_span(row, column), wanted)
        };
        let amount = |name: &str| {
            let parse = |column| {
                let amount = sheet.cell(row, column).parse().ok().filter(|it: &f64| it.is_finite() && *it > 0.0);
                amount.ok_or_else(|| wrong(name, column, "give a number above 0, or leave it empty"))
            };
            given(name).map(parse).transpose()
        };
        let link = |column| match sheet.cell(row, column) {
            "standard" => Ok(LinkModel::STANDARD),
            "harsh" => Ok(LinkModel::HARSH),
            "mesh" => Ok(LinkModel::MESH),
            _ => Err(wrong("link", column, "give `standard`, `harsh` or `mesh`, or leave it empty")),
        };
        let (link, kbit_s) = (given("link").map(link).transpose()?, amount("kbit_s")?);
        // Its gateways may be behind it, and a guess must not put their traffic on a link that is known to be poor.
        let is_poor = kbit_s.is_some() || link.is_some_and(|link| link != LinkModel::STANDARD);
        let guess = if is_poor { Attachment::Local } else { Attachment::Standard };
        Ok(Board {
            link,
            kbit_s,
            gateways: attachment_in(sheet, row, sheet.column(Attachment::COLUMN))?.unwrap_or(guess),
            gateway_mb: amount(PLAN_COLUMN)?,
            cores: amount("cores")?.unwrap_or(DEFAULT_CORES),
            memory_mb: amount("memory_mb")?.unwrap_or(DEFAULT_MEMORY_MB),
        })
    }

    /// `usual` is for the boards that declare no link.
    pub fn link(&self, usual: LinkModel) -> LinkModel {
        self.link.unwrap_or(usual)
    }

    /// What it can send, and also what it can receive. `None` if that has no limit worth counting.
    pub fn kbit_s(&self, usual: LinkModel, is_pole: bool) -> Option<f64> {
        self.kbit_s.or(self.link(usual).pole_kbit_s.filter(|_| is_pole))
    }
}
