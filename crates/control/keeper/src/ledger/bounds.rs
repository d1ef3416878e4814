//! Which overrides bound each device, for when its gateway cannot say.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use poletop_plan::DeviceName;
use poletop_plan::directive::Subject;
use poletop_plan::overrides::{Allowed, Override, Piece, bounds_of};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct Bounds {
    pieces: Vec<(Subject, Arc<Piece>)>,
    /// The places of the pieces that name each id. Those under `None` are for every device.
    #[serde(skip)]
    by_id: OnceLock<BTreeMap<Option<Arc<str>>, Vec<usize>>>,
}

impl FromIterator<(Subject, Arc<Piece>)> for Bounds {
    fn from_iter<T: IntoIterator<Item = (Subject, Arc<Piece>)>>(pieces: T) -> Bounds {
        Bounds { pieces: Vec::from_iter(pieces), by_id: OnceLock::new() }
    }
}

impl PartialEq for Bounds {
    fn eq(&self, other: &Bounds) -> bool {
        self.pieces == other.pieces
    }
}

impl Bounds {
    /// Whether any is on some rows, and not on every device.
    pub fn has_any_on_rows(&self) -> bool {
        self.pieces.iter().any(|(_, piece)| !piece.is_everywhere())
    }

    pub(crate) fn each_in_pieces(&self) -> Vec<Vec<&Piece>> {
        let each = self.pieces.chunk_by(|one, next| one.0 == next.0);
        each.map(|its| its.iter().map(|(_, piece)| &**piece).collect()).collect()
    }

    /// Each comes once, with what it says of this output, which a stop holds within those bounds.
    pub fn overrides_of(&self, device: &DeviceName, output: &str, stopped: Option<Allowed>) -> Vec<Override> {
        let by_id = self.by_id.get_or_init(|| self.index());
        let places = [None, Some(device.id.clone())].into_iter().filter_map(|id| by_id.get(&id)).flatten();
        let its = places.map(|&place| &self.pieces[place]).filter(|(_, piece)| piece.bounds(device, output));
        let each = BTreeMap::from_iter(its.map(|(subject, piece)| (subject, &piece.of)));
        each.into_values().filter_map(|it| it.applied_to(output, stopped)).collect()
    }

    pub fn allowed(&self, device: &DeviceName, output: &str, stopped: Option<Allowed>) -> Allowed {
        bounds_of(&self.overrides_of(device, output, stopped))
    }

    fn index(&self) -> BTreeMap<Option<Arc<str>>, Vec<usize>> {
        let mut by_id = BTreeMap::<_, Vec<_>>::new();
        for (place, (_, piece)) in self.pieces.iter().enumerate() {
            let named = piece.covers().iter().flat_map(|cover| &cover.ids).cloned().map(Some);
            for id in named.chain(piece.is_everywhere().then_some(None)) {
                by_id.entry(id).or_default().push(place);
            }
        }
        by_id
    }
}
