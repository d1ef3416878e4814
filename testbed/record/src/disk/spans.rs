//! Writes a long file in order of time, a span to each core. Lakeshore has 14 million rows in a minute.

use std::fs::File;
use std::io::Write;
use std::ops::RangeInclusive;

use anyhow::Result;
use rayon::prelude::*;

use crate::Time;

const ROWS_IN_A_SPAN: usize = 500_000;
/// Each is held in memory until those before it have been written.
const SPANS_AT_ONCE: usize = 16;

pub struct Extent {
    rows: usize,
    last: Time,
}

impl Extent {
    /// From each device's count of rows, and the time of its last.
    pub fn of(devices: impl Iterator<Item = (usize, Option<Time>)>) -> Extent {
        devices.fold(Extent { rows: 0, last: Time(0) }, |all, (rows, last)| Extent {
            rows: all.rows + rows,
            last: all.last.max(last.unwrap_or_default()),
        })
    }

    /// `fill` writes the rows of one span, in order.
    pub fn save(
        &self,
        file: csv::Writer<File>,
        fill: impl Fn(&RangeInclusive<Time>, &mut csv::Writer<Vec<u8>>) -> csv::Result<()> + Sync,
    ) -> Result<()> {
        let mut file = file.into_inner()?;
        let text_of = |span| -> Result<Vec<u8>> {
            let mut text = csv::Writer::from_writer(Vec::new());
            fill(span, &mut text)?;
            Ok(text.into_inner()?)
        };
        for spans in self.spans().chunks(SPANS_AT_ONCE) {
            for text in spans.par_iter().map(text_of).collect::<Vec<_>>() {
                file.write_all(&text?)?;
            }
        }
        Ok(())
    }

    fn spans(&self) -> Vec<RangeInclusive<Time>> {
        let length = (self.last.0 / self.rows.div_ceil(ROWS_IN_A_SPAN).max(1) as u64).saturating_add(1);
        let starts = std::iter::successors(Some(0), |start: &u64| start.checked_add(length));
        let starts = starts.take_while(|&start| start <= self.last.0);
        starts.map(|start| Time(start)..=Time(start.saturating_add(length - 1))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spans_cover_each_moment_once() {
        for (rows, last) in [(0, 0), (1, 7), (3 * ROWS_IN_A_SPAN, 2), (3 * ROWS_IN_A_SPAN, 9), (9_999_999, 1_000)] {
            let spans = Extent { rows, last: Time(last) }.spans();
            let moments = spans.iter().flat_map(|span| span.start().0..=span.end().0.min(last));
            assert!(moments.eq(0..=last), "{rows} rows until {last}: {spans:?}");
        }
    }
}
