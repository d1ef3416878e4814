//! A table with a value for each site of some areas, so that work on one area costs nothing for the others.

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut};

use rustc_hash::FxHashMap;

use crate::site_list::{Site, SiteList};

/// It is indexed by a site's number, as a list of all sites would be.
pub struct BySite<T> {
    /// In the order of the sites.
    values: Vec<(Site, T)>,
    places: FxHashMap<usize, usize>,
}

impl<T> BySite<T> {
    pub fn new(site_list: &SiteList, areas: &BTreeSet<usize>, value: impl Fn(Site) -> T) -> Self {
        let mut sites = Vec::from_iter(areas.iter().flat_map(|&area| &site_list.areas[area]).copied());
        sites.sort_unstable();
        let places = sites.iter().map(|&site| site as usize).zip(0..).collect();
        BySite { values: sites.into_iter().map(|site| (site, value(site))).collect(), places }
    }

    pub fn iter(&self) -> impl Iterator<Item = (Site, &T)> {
        self.values.iter().map(|(site, value)| (*site, value))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (Site, &mut T)> {
        self.values.iter_mut().map(|(site, value)| (*site, value))
    }
}

impl<T> Index<usize> for BySite<T> {
    type Output = T;

    fn index(&self, site: usize) -> &T {
        &self.values[self.places[&site]].1
    }
}

impl<T> IndexMut<usize> for BySite<T> {
    fn index_mut(&mut self, site: usize) -> &mut T {
        &mut self.values[self.places[&site]].1
    }
}
