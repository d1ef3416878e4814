//! A grid model as the keepers hold it, and the difference between two.
//!
//! A model is megabytes, and most edits to it are a few lines. So the log holds only those lines, and two models share
//! the chunks of text that are the same in both, which are then read only once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use imara_diff::{Algorithm, Diff, InternedInput};
use poletop_language::{CsvText, Diagnostics, Grid, Sheet, Splice};
use serde::{Deserialize, Serialize};

pub type ModelHash = [u8; 32];

/// Two files are compared this many bytes at a time.
const STRIDE: usize = 16;

#[derive(Serialize, Deserialize)]
pub struct GridModel {
    pub hash: ModelHash,
    files: BTreeMap<String, Arc<File>>,
}

#[derive(Default, Serialize, Deserialize)]
struct File {
    text: CsvText,
    /// As a grid of this one file.
    #[serde(skip)]
    parsed: OnceLock<Result<Grid, Diagnostics>>,
}

/// Makes one model from another, byte for byte.
#[derive(Serialize, Deserialize)]
pub struct ModelPatch {
    base: ModelHash,
    result: ModelHash,
    /// For every file of the result, in order, the bytes of the base's file to replace and what with.
    files: BTreeMap<String, Vec<Splice>>,
    /// A job applies it several times, and the files that it changes should be read only once.
    #[serde(skip)]
    made: OnceLock<Option<Arc<GridModel>>>,
}

impl GridModel {
    pub fn new(files: BTreeMap<String, String>) -> GridModel {
        let hashes = files.iter().map(|(name, text)| (name, *blake3::hash(text.as_bytes()).as_bytes()));
        let hash = blake3::hash(&postcard::to_stdvec(&Vec::from_iter(hashes)).expect("text always encodes")).into();
        GridModel::with_hash(hash, files)
    }

    /// A model keeps the hash that it was saved with, whichever release worked that out.
    pub(super) fn with_hash(hash: ModelHash, files: BTreeMap<String, String>) -> GridModel {
        GridModel {
            hash,
            files: files.into_iter().map(|(name, text)| (name, File::new(CsvText::new(&text)))).collect(),
        }
    }

    pub fn grid(&self) -> Result<Grid, Diagnostics> {
        let (grid, errors) = self.readable_files();
        if errors.is_empty() { Ok(grid) } else { Err(errors) }
    }

    /// For a model that `next` is to replace. An earlier release may have saved a file that this one cannot read, and that must not
    /// keep the model in force for good. It is left out unless it could have devices.
    pub fn grid_before(&self, next: &Grid) -> Result<Grid, Diagnostics> {
        let (grid, errors) = self.readable_files();
        let has_devices = |name: &String| next.sheets.get(name).is_some_and(|sheet| sheet.column("id").is_some());
        let mut unread = self.files.iter().filter(|(_, file)| matches!(file.parsed.get(), Some(Err(_))));
        if unread.any(|(name, _)| has_devices(name)) { Err(errors) } else { Ok(grid) }
    }

    /// One file, if it can be read.
    pub fn sheet(&self, name: &str) -> Option<Arc<Sheet>> {
        self.files.get(name)?.parsed(name).ok()?.sheets.remove(name)
    }

    fn readable_files(&self) -> (Grid, Diagnostics) {
        let (mut grid, mut errors) = (Grid::default(), Diagnostics::default());
        for parsed in self.files.iter().map(|(name, file)| file.parsed(name)) {
            match parsed {
                Ok(one) => grid.sheets.extend(one.sheets),
                Err(more) => errors.0.extend(more.0),
            }
        }
        (grid, errors)
    }

    pub fn bytes(&self) -> usize {
        self.files.values().map(|file| file.text.bytes()).sum()
    }

    pub fn into_texts(self) -> BTreeMap<String, String> {
        self.files.into_iter().map(|(name, file)| (name, file.text.to_string())).collect()
    }

    pub fn patch_to(&self, new: &GridModel) -> ModelPatch {
        let of_file = |(name, file): (&String, &Arc<File>)| {
            let stretches = self.text_of(name).unshared_with(&file.text).into_iter();
            (name.clone(), stretches.flat_map(|(start, [old, new])| splices(start, &old, &new)).collect())
        };
        self.patch(new.files.iter().map(of_file).collect(), new.hash)
    }

    /// For files that are not yet a model.
    pub fn patch_to_texts(&self, files: &BTreeMap<String, String>) -> ModelPatch {
        let of_file =
            |(name, new): (&String, &String)| (name.clone(), splices(0, &self.text_of(name).to_string(), new));
        self.named_patch(files.iter().map(of_file).collect())
    }

    /// With these splices in some of its files.
    pub fn patch_of(&self, mut splices: BTreeMap<String, Vec<Splice>>) -> ModelPatch {
        self.named_patch(
            self.files.keys().map(|name| (name.clone(), splices.remove(name).unwrap_or_default())).collect(),
        )
    }

    /// The result is named after this model and the splices, which is quicker than after its whole text.
    fn named_patch(&self, files: BTreeMap<String, Vec<Splice>>) -> ModelPatch {
        let is_empty = files.keys().eq(self.files.keys()) && files.values().all(Vec::is_empty);
        let name = blake3::hash(&postcard::to_stdvec(&(self.hash, &files)).expect("text always encodes"));
        self.patch(files, if is_empty { self.hash } else { name.into() })
    }

    fn patch(&self, files: BTreeMap<String, Vec<Splice>>, result: ModelHash) -> ModelPatch {
        ModelPatch { base: self.hash, result, files, made: OnceLock::new() }
    }

    fn text_of(&self, name: &str) -> CsvText {
        self.files.get(name).map(|file| file.text.clone()).unwrap_or_default()
    }

    /// `None` if the patch was made for another model.
    pub fn patched_once(&self, patch: &ModelPatch) -> Option<Arc<GridModel>> {
        (patch.base == self.hash).then(|| patch.made.get_or_init(|| self.patched(patch).map(Arc::new)).clone())?
    }

    /// The same, as a model of its own.
    pub fn patched(&self, patch: &ModelPatch) -> Option<GridModel> {
        let of_file = |(name, splices): (&String, &Vec<Splice>)| {
            let old = self.files.get(name).cloned().unwrap_or_default();
            Some((name.clone(), if splices.is_empty() { old } else { File::new(old.text.spliced(splices)?) }))
        };
        let files = (patch.base == self.hash).then(|| patch.files.iter().map(of_file).collect::<Option<_>>())??;
        Some(GridModel { hash: patch.result, files })
    }
}

impl File {
    fn parsed(&self, name: &str) -> Result<Grid, Diagnostics> {
        self.parsed.get_or_init(|| Grid::of_text(name, &self.text)).clone()
    }

    fn new(text: CsvText) -> Arc<File> {
        Arc::new(File { text, parsed: OnceLock::new() })
    }
}

/// What turns `old` into `new`, in whole lines, if `old` begins at this offset of its file.
fn splices(offset: usize, old: &str, new: &str) -> Vec<Splice> {
    if old == new {
        return Vec::new();
    }
    // The diff hashes every line that it is given, so those with which both begin and end are set aside first.
    let (before, after) = (old.as_bytes(), new.as_bytes());
    let same = common_bytes(before.chunks(STRIDE), after.chunks(STRIDE));
    let start = before[..same].iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1);
    let same = common_bytes(before[start..].rchunks(STRIDE), after[start..].rchunks(STRIDE));
    let end = before[old.len() - same..].iter().position(|&byte| byte == b'\n').map_or(0, |at| same - at - 1);
    let (old, new) = (&old[start..old.len() - end], &new[start..new.len() - end]);
    let (old_starts, new_starts) = (line_starts(old), line_starts(new));
    let diff = Diff::compute(Algorithm::Myers, &InternedInput::new(old, new));
    let bytes = |starts: &[usize], lines: Range<u32>| starts[lines.start as usize]..starts[lines.end as usize];
    diff.hunks()
        .map(|hunk| (bytes(&old_starts, hunk.before), new[bytes(&new_starts, hunk.after)].to_owned()))
        .map(|(replaced, text)| (offset + start + replaced.start..offset + start + replaced.end, text))
        .collect()
}

fn common_bytes<'a>(old: impl Iterator<Item = &'a [u8]>, new: impl Iterator<Item = &'a [u8]>) -> usize {
    old.zip(new).take_while(|(old, new)| old == new).map(|(chunk, _)| chunk.len()).sum()
}

/// And then where the last line ends.
fn line_starts(text: &str) -> Vec<usize> {
    let mut starts = vec![0];
    text.split_inclusive('\n').for_each(|line| starts.push(starts[starts.len() - 1] + line.len()));
    starts
}

#[cfg(test)]
mod tests {
    use super::*;

    fn texts(model: &GridModel) -> Vec<(&String, String)> {
        model.files.iter().map(|(name, file)| (name, file.text.to_string())).collect()
    }

    #[test]
    fn a_patch_gives_back_the_very_bytes_and_fits_only_its_own_base() {
        let mut dice = fastrand::Rng::with_seed(1);
        let mut random = || {
            let file = |name: &str| {
                let words =
                    (0..dice.usize(..12) * 3).map(|_| dice.choice(["a", "é", ",", "\n", "\r\n", "b\n"]).unwrap());
                let text: String = words.collect::<Vec<_>>().concat();
                (dice.u8(..5) > 0).then(|| (name.to_owned(), text))
            };
            GridModel::new(["bus", "line"].into_iter().filter_map(file).collect())
        };
        for _ in 0..2_000 {
            let (old, mut new) = (random(), random());
            // Half are edits of the old files, so that they begin and end alike.
            if new.hash[0] % 2 == 0 {
                let edit =
                    |(name, text): (&String, String)| (name.clone(), format!("{text}é\n{text}").replacen("b\n", "", 1));
                new = GridModel::new(texts(&old).into_iter().map(edit).collect());
            }
            let patch = old.patch_to(&new);
            let patched = old.patched(&patch).unwrap();
            assert_eq!((patched.hash, texts(&patched)), (new.hash, texts(&new)));
            assert_eq!(new.patched(&patch).is_some(), new.hash == old.hash);
        }
    }

    #[test]
    fn a_model_with_an_unreadable_file_can_be_replaced_unless_that_has_devices() {
        let model =
            |notes: &str| GridModel::new([("bus".into(), "id\nb1\n".into()), ("notes".into(), notes.into())].into());
        let before = |next| model("a; b\nc\n").grid_before(&model(next).grid().unwrap()).ok().map(|it| it.row_count());
        assert_eq!([before("note\nc\n"), before("id\nc\n")], [Some(1), None]);
    }

    #[test]
    fn edits_at_both_ends_of_a_large_file_make_a_small_patch() {
        let rows: String = (0..10_000).map(|row| format!("i{row},b{},5\n", row / 4)).collect();
        let model = |text: String| GridModel::new([("inverter".to_owned(), text)].into());
        let patch = model(rows.clone()).patch_to(&model(rows.replace("i7,b1,5", "i7,b1,9") + "new,b3,5\n"));
        assert!(postcard::to_stdvec(&patch).unwrap().len() < 150);
    }
}
