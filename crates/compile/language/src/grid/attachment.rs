//! How a gateway reaches controllers: the values of the column `gateway_link`.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Attachment {
    /// Behind its controller. It reaches the others only through that one's link, and not while that one is down.
    Wired,
    /// Beside its controller, with a dearer or slower way to the others for when that one is down.
    Local,
    /// This and the rest are links of its own, over which all the controllers of its area are equally near.
    Standard,
    Cellular,
    Harsh,
}

impl Attachment {
    pub const COLUMN: &str = "gateway_link";
    pub const ALL: [Attachment; 5] =
        [Attachment::Wired, Attachment::Local, Attachment::Standard, Attachment::Cellular, Attachment::Harsh];

    pub fn name(self) -> &'static str {
        match self {
            Attachment::Wired => "wired",
            Attachment::Local => "local",
            Attachment::Standard => "standard",
            Attachment::Cellular => "cellular",
            Attachment::Harsh => "harsh",
        }
    }

    pub fn has_own_link(self) -> bool {
        self >= Attachment::Standard
    }
}

impl std::str::FromStr for Attachment {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Attachment, &'static str> {
        let found = Attachment::ALL.into_iter().find(|attachment| attachment.name() == name);
        found.ok_or("give `wired`, `local`, `standard`, `cellular` or `harsh`")
    }
}
