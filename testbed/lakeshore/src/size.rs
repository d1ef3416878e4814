//! How large a grid to make.

pub(crate) const LAKESHORE_INVERTERS: usize = 38_000;
const LAKESHORE_FEEDERS: usize = 520;
/// The inverters on each of Lakeshore's few large feeders.
pub(crate) const LARGE_FEEDER: usize = 800;
const MAX_COUNT: usize = 10_000_000;

/// What is left out follows from the rest, in Lakeshore's proportions.
#[derive(Clone, Copy, Debug)]
pub struct Size {
    pub controllers: usize,
    /// 38,000 for 1,000 to 2,400 controllers, and in proportion below and above.
    pub inverters: Option<usize>,
    pub feeders: Option<usize>,
    /// The inverters on the largest feeder.
    pub largest: Option<usize>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SizeError {
    #[error("the number of {0} must be between 1 and {MAX_COUNT}")]
    OutOfRange(&'static str),
    #[error("{feeders} feeders need at least as many inverters, and there are {inverters}")]
    TooFewInverters { feeders: usize, inverters: usize },
    #[error("with this many inverters and feeders, the largest feeder must have from {least} to {most} inverters")]
    Largest { least: usize, most: usize },
    #[error("{feeders} feeders need at least {least} controllers, two for each substation")]
    TooFewControllers { feeders: usize, least: usize },
}

/// A size that can be built.
pub(crate) struct Totals {
    pub controllers: usize,
    pub inverters: usize,
    pub feeders: usize,
    pub largest: usize,
    pub areas: usize,
}

impl Size {
    pub fn of(controllers: usize) -> Size {
        Size { controllers, inverters: None, feeders: None, largest: None }
    }

    pub(crate) fn totals(self) -> Result<Totals, SizeError> {
        let controllers = in_range("controllers", self.controllers)?;
        let in_proportion = LAKESHORE_INVERTERS * controllers / controllers.clamp(1_000, 2_400);
        let inverters = in_range("inverters", self.inverters.unwrap_or(in_proportion))?;
        let in_proportion = (inverters * LAKESHORE_FEEDERS / LAKESHORE_INVERTERS).max(1);
        let feeders = in_range("feeders", self.feeders.unwrap_or(in_proportion))?;
        if inverters < feeders {
            return Err(SizeError::TooFewInverters { feeders, inverters });
        }

        let (least, most) = (inverters.div_ceil(feeders), inverters - (feeders - 1));
        let largest = self.largest.unwrap_or((inverters / 5).min(LARGE_FEEDER).max(2 * least).min(most));
        if !(least..=most).contains(&largest) {
            return Err(SizeError::Largest { least, most });
        }

        // Ten and a half feeders to a substation.
        let areas = ((2 * feeders + 10) / 21).max(1);
        if controllers < 2 * areas {
            return Err(SizeError::TooFewControllers { feeders, least: 2 * areas });
        }
        Ok(Totals { controllers, inverters, feeders, largest, areas })
    }
}

fn in_range(what: &'static str, count: usize) -> Result<usize, SizeError> {
    if (1..=MAX_COUNT).contains(&count) { Ok(count) } else { Err(SizeError::OutOfRange(what)) }
}
