//! Topics with wildcards, some of which name a device.

use anyhow::{Result, ensure};

/// Such as `meters/{serial}/+/#`.
pub struct Pattern(Vec<Level>);

enum Level {
    Exactly(String),
    Any,
    /// Any, and it is the device's cell in this column.
    Column(String),
    Rest,
}

impl Pattern {
    pub fn parse(text: &str) -> Result<Pattern> {
        ensure!(!text.starts_with("$share/"), "a shared subscription would give this driver only some of the readings");
        let level = |text: &str| match (text, text.strip_prefix('{').and_then(|rest| rest.strip_suffix('}'))) {
            ("+", _) => Level::Any,
            ("#", _) => Level::Rest,
            (_, Some(column)) => Level::Column(column.into()),
            _ => Level::Exactly(text.into()),
        };
        let pattern = Pattern(text.split('/').map(level).collect());
        let filter = pattern.filter();
        ensure!(
            rumqttc::valid_filter(&filter) && !filter.contains(['{', '}', '\0']) && filter.len() <= u16::MAX.into(),
            "`{text}` is not a topic: `+`, `#` and a {{column}} must each be a whole level, and `#` the last"
        );
        Ok(pattern)
    }

    /// What to subscribe to.
    pub fn filter(&self) -> String {
        let levels = self.0.iter().map(|level| match level {
            Level::Exactly(text) => text,
            Level::Any | Level::Column(_) => "+",
            Level::Rest => "#",
        });
        Vec::from_iter(levels).join("/")
    }

    pub fn columns(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter_map(|level| if let Level::Column(column) = level { Some(&**column) } else { None })
    }

    /// What the topic has for each column, if it matches.
    pub fn cells(&self, topic: &str) -> Option<Vec<String>> {
        let (mut levels, mut cells) = (topic.split('/'), Vec::new());
        for wanted in &self.0 {
            match (wanted, levels.next()) {
                (Level::Rest, _) => return Some(cells),
                (Level::Column(_), Some(level)) => cells.push(level.into()),
                (Level::Exactly(text), Some(level)) if text == level => {}
                (Level::Any, Some(_)) => {}
                _ => return None,
            }
        }
        levels.next().is_none().then_some(cells)
    }
}
