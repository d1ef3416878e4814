//! From what an operator asked for to an edit with nothing left to decide, or to a refusal that needs no compile.

use std::sync::Arc;
use std::time::Duration;

use poletop_compiler::Planner;
use poletop_language::{Diagnostic, Diagnostics, Gateways, Grid, NamedRow, Program, Sheet};
use poletop_plan::write::Delivery;
use poletop_plan::{Contact, KeyGeneration, ProgramName, Revision, SignedRevocation};

use crate::change::Terms;
use crate::ledger::facts::{Layer, Stack, declared_facts, key_of, open_for, puts, spelt, stack_of};
use crate::ledger::{Content, Edit, Fact, GridModel, NewTexts, listed};
use crate::target::Target;
use crate::{Change, ProgramText, Request, signing_again, spell};

/// How a delete names the grid model's own row.
const OF_THE_MODEL: Revision = Revision(0);
const MOST_SHADOWS: usize = 32;
const NO_SHADOW: &str = "there is no shadow program";

pub struct Judge<'a> {
    pub content: &'a Content,
    /// What the change would be saved as.
    pub revision: Revision,
    /// On the keepers' clock.
    pub time: Duration,
}

impl Judge<'_> {
    /// The planner only makes it quicker.
    pub fn decide(&self, request: Request, planner: &mut Planner) -> Result<Edit, Diagnostics> {
        let target = Target::of(&request.change, self.content).map_err(Diagnostic::error)?;
        let Some(Terms { leave, based_on, shelve }) = request.change.terms() else {
            return self.edit_for(request, target);
        };
        if let Some(base) = based_on {
            self.check_base(base, target.clone(), matches!(request.change, Change::Deploy { grid: Some(_), .. }))?;
        }
        let (is_limited, edit) = (request.remit.is_some(), self.edit_for(request, target)?);
        super::sharing::check(self.content, &edit, self.revision, is_limited)?;
        super::addresses::check(self.content, &edit, self.revision)?;
        let deploy = super::leaving::settle(self.content, edit, self.revision, &leave)?;
        super::stranding::check(self.content, &deploy, self.revision)?;
        super::shelving::check(self.content, &deploy, self.revision, &shelve, planner)?;
        super::moving::note_moves(self.content, deploy, self.revision)
    }

    /// A change that was made from an earlier text or grid model would undo what has been deployed of that since.
    /// Patches outlast all but a change that `has_a_model` of its own.
    fn check_base(&self, base: Revision, target: Target, has_a_model: bool) -> Result<(), Diagnostics> {
        if base >= self.revision {
            return refuse(format!("this was made from revision {base}, and there is no such revision yet"));
        }
        if let Some(patch) = self.content.deploys.iter().rfind(|it| has_a_model && it.is_patch && it.revision > base) {
            let title =
                format!("this was made from revision {base}, and rows of the grid model were changed meanwhile");
            let help = format!(
                "the last were saved as revision {}: see the history, and `poletop grid get` again",
                patch.revision
            );
            return Err(Diagnostic::error(title).help(help).into());
        }
        let target = target.widened(self.content);
        let Some(revision) = target.last_deploy(self.content).filter(|&last| last > base) else { return Ok(()) };
        let text = target.programs.iter().find_map(|name| self.content.programs.text_of(name));
        let what = text.map_or("it has been as it is".to_owned(), |text| format!("{} is in force", text.name));
        let title = format!("this was made from revision {base}, and another deploy was saved meanwhile");
        let help = format!("{what} since revision {revision}: see who deployed it in the history, and look again");
        Err(Diagnostic::error(title).help(help).into())
    }

    fn edit_for(&self, request: Request, target: Target) -> Result<Edit, Diagnostics> {
        let (content, Request { id, change, signature, operator: author, .. }) = (self.content, request);
        match change {
            Change::Deploy { program: None, beside, .. } if !beside.is_empty() => refuse("`beside` needs a `program`"),
            Change::Deploy { program: None, grid: None, .. } => {
                refuse("a deploy needs a program, a grid model, or both")
            }
            Change::Deploy { program: None, .. } if content.deploys.is_empty() => {
                refuse("the first deploy needs a program")
            }
            Change::Deploy { program, beside, grid, .. } => {
                let mut programs = NewTexts::new();
                for text in program.into_iter().chain(beside) {
                    self.check_alone(&text)?;
                    if let Some(Some(other)) = programs.insert(text.program(), Some(Arc::new(text))) {
                        return refuse(format!(
                            "two of these are the program {}: give each a `program` line",
                            other.program()
                        ));
                    }
                }
                Ok(match (content.model(), grid) {
                    (Some(old), Some(new)) => Edit::Remodel { programs, patch: Arc::new(old.patch_to_texts(&new)) },
                    (_, files) => Edit::Deploy { programs, model: files.map(GridModel::new).map(Arc::new) },
                })
            }
            Change::PatchGrid { put, delete, .. } => super::patching::patch(content, &put, &delete, self.revision),
            Change::Schedule { .. } | Change::ClearSchedule { .. } => {
                refuse("a schedule changes no program, so it has no preview")
            }
            Change::Override { .. } | Change::Stop { .. } | Change::Lift { .. } => {
                refuse("an override or a lift changes no program, so it has no preview")
            }
            Change::Put { relation, row, for_s, based_on } => {
                let (program, model) = open_for(content, &relation)?;
                let row = model.trim_row(&program, &relation, row);
                model.check_put(&program, &relation, &row)?;
                if let Some((base, fact)) = based_on.zip(declared_facts(&program).find(|it| it.name == relation)) {
                    let key = key_of(fact, &row);
                    let stacks = puts(Some(fact), &content.facts.near(&relation, &key));
                    let mut layers = stacks.iter().flat_map(Stack::layers).filter_map(|layer| layer.put);
                    if layers.any(|put| put.revision.0 > base && put.has_one_of(&[&key].into())) {
                        return refuse(format!(
                            "a row of `{}` has been put since revision {base}",
                            spell(&relation, &key)
                        ));
                    }
                }
                Ok(self.put(&program, &relation, vec![row], for_s, &author))
            }
            Change::PutFile { relation, name, text, for_s } => {
                let file = Sheet::parse(name, text)?;
                let (program, model) = open_for(content, &relation)?;
                let file = model.trim_file(&program, &relation, file)?;
                Ok(self.put(&program, &relation, model.rows_to_put(&program, &relation, &file)?, for_s, &author))
            }
            Change::Delete { revision: Some(_), all: true, .. } => {
                refuse("name one row's revision, or all, but not both")
            }
            Change::Delete { relation, row, revision, all } => {
                self.delete(relation, &row, revision.map(Revision), all, author)
            }
            Change::Rollback { to: Some(to), .. } if to >= self.revision.0 => {
                refuse(format!("there is no revision {to} yet"))
            }
            Change::Rollback { to, .. } => super::returning::roll_back(content, &target, to.map(Revision)),
            Change::Remove { program, .. } => super::returning::remove(content, &program),
            Change::Restore { .. } => refuse("a restore has no preview"),
            Change::Shadow { program } => {
                self.check_alone(&program)?;
                let shadows = &content.programs.shadows;
                if shadows.len() >= MOST_SHADOWS && !shadows.contains_key(&program.program()) {
                    return refuse(format!("{MOST_SHADOWS} programs have shadows, which is the most: drop one"));
                }
                Ok(Edit::Shadow(program.program(), Some(Arc::new(program))))
            }
            Change::Promote { .. } => self.shadow_of(target).map(Edit::Promote).map_err(|_| self.not_reviewed()),
            Change::Drop { .. } => Ok(Edit::Shadow(self.shadow_of(target)?, None)),
            Change::ReplaceKeeper { old, new } => self.replace_keeper(&old, &new),
            Change::Revoke { controller } => {
                self.revoke(SignedRevocation { name: controller, request: id, signature, below: None })
            }
            Change::RetireKeys { name, .. } if name.as_deref() == Some("") => refuse("nobody has an empty name"),
            Change::RetireKeys { below: ..=1, .. } => refuse("the first generation of keys is 1, so none is below it"),
            Change::RetireKeys { name, below } => {
                let (name, below) = (name.unwrap_or_default(), Some(KeyGeneration(below)));
                self.retire_keys(SignedRevocation { name, request: id, signature, below })
            }
            Change::RevokeOperator { operator } => match content.bars(&operator) {
                Some(reason) => refuse(reason + " already"),
                None => Ok(Edit::RevokeOperator(operator)),
            },
            Change::SignAgain { signatures } => Ok(Edit::SignAgain(signing_again::from_hex(&signatures))),
            Change::Release { devices } if devices.is_empty() => refuse("name at least one device to release"),
            Change::Release { devices } => Ok(Edit::Release(devices)),
            Change::SendCommand { device, output } => Ok(Edit::Settle { device, output, delivery: Delivery::Failed }),
            Change::DismissCommand { device, output } => {
                Ok(Edit::Settle { device, output, delivery: Delivery::Acknowledged })
            }
        }
    }

    /// A text that is in force may be deployed again whatever its hazards, as with a new grid model.
    fn check_alone(&self, new: &ProgramText) -> Result<(), Diagnostics> {
        if self.content.programs.text_of(&new.program()).is_none_or(|in_force| in_force.text != new.text) {
            new.checked()?.refusing_hazards()?;
        }
        Ok(())
    }

    /// Of rows that have been checked.
    fn put(&self, program: &Program, relation: &str, rows: Vec<NamedRow>, for_s: Option<u32>, author: &str) -> Edit {
        let declared = declared_facts(program).find(|fact| fact.name == relation);
        let ends = for_s.map(|seconds| self.time.saturating_add(Duration::from_secs(seconds.into())));
        let fact = |row: NamedRow| {
            let key = declared.map(|fact| key_of(fact, &row)).unwrap_or_default();
            let (relation, operator) = (relation.to_owned(), author.to_owned());
            Arc::new(Fact { revision: self.revision, relation, key, row: Some(row), ends, operator })
        };
        Edit::Put(rows.into_iter().map(fact).collect())
    }

    /// A timed row ends by itself alone. Any other delete is remembered whether or not there is such a row now, since a
    /// rollback or a deploy may bring one.
    fn delete(
        &self,
        relation: String,
        row: &NamedRow,
        of: Option<Revision>,
        all: bool,
        operator: String,
    ) -> Result<Edit, Diagnostics> {
        let (program, model) = open_for(self.content, &relation)?;
        let declared = declared_facts(&program).find(|fact| fact.name == relation);
        // A row that was put under an earlier program can still be taken back.
        let key = match (declared, self.content.facts.near(&relation, row).into_iter().rfind(|it| it.is_named_by(row)))
        {
            (None, Some(earlier)) => self.key_of_a_waiting_row(earlier, row)?,
            _ => {
                model.check_delete(&program, &relation, row)?;
                declared.map(|fact| key_of(fact, row)).unwrap_or_default()
            }
        };
        let stacks = puts(declared, &self.content.facts.near(&relation, &key));
        let layers = stacks.iter().flat_map(Stack::layers).filter_map(|layer| layer.put);
        let layers = Vec::from_iter(layers.filter(|put| put.has_one_of(&[&key].into())));
        // A deploy that narrows the key can leave several lasting rows with it.
        let would_take_another = of.is_some() && layers.iter().filter(|put| !put.is_timed()).count() > 1;
        let mut layers = layers.into_iter();
        let is_gone = || refuse(format!("that row of `{}` has ended, or has been replaced", spell(&relation, &key)));
        let meant = match of {
            None => layers.max_by_key(|put| put.revision),
            Some(OF_THE_MODEL) if layers.all(Fact::is_timed) => None,
            Some(revision) => match layers.find(|put| put.revision == revision) {
                None => return is_gone(),
                found => found,
            },
        };
        Ok(match meant.filter(|put| (put.is_timed() || would_take_another) && !all) {
            Some(put) => Edit::Lift { relation, key: put.key.clone(), revision: put.revision },
            None => {
                let delete = Arc::new(Fact { revision: self.revision, relation, key, row: None, ends: None, operator });
                Edit::Delete { delete, all }
            }
        })
    }

    /// No program in force says which columns are the key, and the fact has perhaps had several. So each typed cell counts
    /// whose column has been in any, lest a narrow key that `earlier` was made with take other rows too.
    fn key_of_a_waiting_row(&self, earlier: &Fact, typed: &NamedRow) -> Result<NamedRow, Diagnostics> {
        let (content, name) = (self.content, &earlier.relation);
        let of_facts = content.facts.of(name).into_iter().flat_map(|it| it.key.keys().cloned());
        // Each with the cell that was typed for it, spelt as the last program to have it in its key would.
        let mut key =
            NamedRow::from_iter(of_facts.filter_map(|it| Some((it.clone(), spelt(None, &it, typed.get(&it)?)))));
        for program in content.programs.each_checked() {
            let declared = declared_facts(&program).filter(|fact| fact.name == *name);
            key.extend(declared.flat_map(|fact| key_of(fact, typed)));
        }
        key.extend(earlier.key.clone());
        let is_covered = |fact: &Arc<Fact>| fact.has_one_of(&[&key].into());
        if key != earlier.key && !content.facts.near(name, &key).into_iter().any(is_covered) {
            let help = "`poletop facts` lists the rows that wait for a program to declare it";
            return Err(Diagnostic::error(format!("no row `{}` is waiting", spell(name, typed))).help(help).into());
        }
        Ok(key)
    }

    /// The name of the target's program, if that has a shadow.
    fn shadow_of(&self, mut target: Target) -> Result<ProgramName, Diagnostics> {
        let shadows = &self.content.programs.shadows;
        match target.programs.pop() {
            Some(name) if shadows.contains_key(&name) => Ok(name),
            Some(name) if !shadows.is_empty() => {
                let help = format!("name one that has with --program: {}", listed(shadows.keys()));
                Err(Diagnostic::error(format!("the program {name} has no shadow")).help(help).into())
            }
            _ => refuse(NO_SHADOW),
        }
    }

    /// The role `operate` may replace a shadow at any time, and must not get its own program into force that way.
    fn not_reviewed(&self) -> Diagnostics {
        let shadows = self.content.programs.shadows.values();
        let stored = Vec::from_iter(shadows.map(|it| format!("{}, since revision {}", it.text.name, it.revision)));
        if stored.is_empty() {
            return Diagnostic::error(NO_SHADOW).into();
        }
        Diagnostic::error(format!("the shadow program is not the one that you named: it is {}", stored.join(", or ")))
            .help("see who stored it in `poletop history`, and review it with `poletop shadow`")
            .into()
    }

    fn replace_keeper(&self, old: &str, new: &str) -> Result<Edit, Diagnostics> {
        let mut keepers = self.content.keepers.clone();
        if keepers.iter().any(|keeper| &*keeper.name == new) {
            return refuse(format!("{new} is a keeper already"));
        }
        let Some(seat) = keepers.iter_mut().find(|keeper| &*keeper.name == old) else {
            return refuse(format!("{old} is not a keeper"));
        };
        let (_, model) = self.content.open()?;
        if controller_cell(&model, new, "kind") != Some("substation") {
            return refuse(format!("{new} is not a substation controller of the grid model, so it cannot be a keeper"));
        }
        seat.name = new.into();
        Ok(Edit::Keepers(keepers))
    }

    fn retire_keys(&self, floor: SignedRevocation) -> Result<Edit, Diagnostics> {
        // One that the keepers have lost must be repeated, though a higher one has been.
        let is_one_lost = self.revision >= self.content.next_generation();
        let covers =
            |it: &SignedRevocation| it.below >= floor.below && it.holder().is_none_or(|name| name == floor.name);
        if self.content.revoked.iter().any(|it| it.is_of_the_same_as(&floor) || covers(it) && !is_one_lost) {
            return refuse("those keys are retired already");
        }
        Ok(Edit::Revoke(floor))
    }

    fn revoke(&self, revocation: SignedRevocation) -> Result<Edit, Diagnostics> {
        let controller = revocation.name.as_str();
        if self.content.revoked_names().any(|revoked| revoked == controller) {
            return refuse(format!("{controller} is revoked already"));
        }
        // A slip of the finger must not pass for success while the stolen board is still at large. But once the keepers
        // have lost a revocation it must be repeated, and they have lost the grid models that had its name too.
        let is_one_lost = self.revision >= self.content.next_generation();
        let grids = self.content.models().map(GridModel::grid).collect::<Result<Vec<_>, _>>()?;
        if !is_one_lost && !grids.iter().any(|grid| has_node(grid, controller)) {
            return refuse(format!("the grid model has no controller {controller}, and no gateway of that name"));
        }
        Ok(Edit::Revoke(revocation))
    }
}

/// A warning for each row that these edits have brought back in force. Whoever deleted the row over it may not know of it.
pub fn uncovered(content: &Content, edits: &[Edit]) -> Vec<Diagnostic> {
    let deletes = edits.iter().filter(|edit| matches!(edit, Edit::Lift { .. } | Edit::Delete { .. }));
    let back = |edit: &Edit| {
        let (name, key) = edit.key()?;
        // After a delete of the lasting rows, only a timed one can be left.
        let is_left = |fact: &Arc<Fact>| fact.has_one_of(&[key].into());
        if matches!(edit, Edit::Delete { .. }) && !content.facts.near(name, key).into_iter().any(is_left) {
            return None;
        }
        let (program, model) = content.open().ok()?;
        let relation = declared_facts(&program).find(|fact| fact.name == name)?;
        let Layer { row, put } = stack_of(relation, &model, &content.facts, key)?.top;
        let origin = put.map_or("the grid model".to_owned(), |put| format!("revision {}", put.revision));
        let warning = Diagnostic::warning(format!("`{}` is in force, from {origin}", spell(name, &row)));
        Some(warning.help("a delete ends one row, and `--all` every row with its key. `poletop facts` lists them"))
    };
    deletes.filter_map(back).collect()
}

/// Such a delete is saved, so that a retry is safe. But its key may be a slip, and the row that was meant still in force.
pub fn needless_deletes(before: &Content, edits: &[Edit]) -> Vec<Diagnostic> {
    let needless = |edit: &Edit| {
        let ((name, key), (program, model)) = (edit.key()?, before.open().ok()?);
        let relation = declared_facts(&program).find(|fact| fact.name == name)?;
        let warning =
            || Diagnostic::warning(format!("there was no row `{}`, so nothing has changed", spell(name, key)));
        stack_of(relation, &model, &before.facts, key).is_none().then(warning)
    };
    edits.iter().filter(|edit| matches!(edit, Edit::Delete { .. })).filter_map(needless).collect()
}

/// A warning, if a name that is being revoked is not that of a board in the grid model in force.
pub fn doubt_of_revoking(content: &Content, name: &str) -> Option<Diagnostic> {
    let (_, model) = content.open().ok()?;
    let title = match name.split_once('/').map(|(table, id)| Gateways::of_device(&model, table, id)) {
        Some(gateway) if gateway != name => {
            format!("{name} is behind the gateway {gateway}, which this does not revoke")
        }
        _ if has_node(&model, name) => return None,
        _ => format!("the grid model in force has no controller or gateway {name}"),
    };
    Some(Diagnostic::warning(title).help("check the name against the folder that `poletop init` wrote for the board"))
}

/// Whether the grid model has devices behind a gateway of this name.
pub fn has_gateway(model: &Grid, name: &str) -> bool {
    let is_its_rows = name.split_once('/').is_none_or(|(table, id)| Gateways::of_device(model, table, id) == name);
    is_its_rows && has_node(model, name) && controller_cell(model, name, "id").is_none()
}

/// The keepers at their addresses in the grid model, which must not strand any of them.
pub fn locate_keepers(content: &Content) -> Result<Vec<Contact>, Diagnostics> {
    let (_, model) = content.open()?;
    let locate = |Contact { name, address: before }: &Contact| {
        if controller_cell(&model, name, "id").is_none() || content.revoked_names().any(|revoked| revoked == &**name) {
            let error = Diagnostic::error(format!("{name} is a keeper, so it cannot be retired or revoked"));
            let help = format!("if this is the grid that you meant, first `poletop keeper replace {name} OTHER`");
            return Err(error.help(help).into());
        }
        let address = controller_cell(&model, name, "address").unwrap_or("");
        if address.is_empty() && !before.is_empty() {
            let error = Diagnostic::error(format!("controller.csv gives no address for the keeper {name}"));
            let help =
                "run `poletop init` on this grid, with this cluster's `--out`, and deploy the copy that it writes";
            return Err(error.help(help).into());
        }
        Ok(Contact { name: name.clone(), address: address.into() })
    };
    let located = content.keepers.iter().map(locate).collect::<Result<Vec<_>, Diagnostics>>()?;
    // If the addresses are wrong, those that stay must be able to save the correction.
    let pairs = content.keepers.iter().zip(&located);
    let moved = pairs.filter(|(before, now)| !before.address.is_empty() && before.address != now.address).count();
    if moved > 1 && moved * 2 >= located.len() {
        let error =
            Diagnostic::error(format!("controller.csv gives {moved} of the {} keepers a new address", located.len()));
        return Err(error
            .help("is it another cluster's? If they really are moving, deploy one new address at a time")
            .into());
    }
    Ok(located)
}

/// Whether a certificate of this name may belong to the grid: a controller's, or a gateway's. A gateway such as `bus/b7`
/// counts for as long as its row is there, since a stolen one may have been replaced already.
fn has_node(model: &Grid, name: &str) -> bool {
    let lists = |table: &str, column: &str, wanted: &str| model.find(table, column, wanted).is_some();
    let is_named = |table: &String| table != "controller" && !name.is_empty() && lists(table, "gateway", name);
    let is_a_rows = name.split_once('/').is_some_and(|(table, id)| table != "controller" && lists(table, "id", id));
    lists("controller", "id", name) || lists("gateway", "id", name) || is_a_rows || model.sheets.keys().any(is_named)
}

fn controller_cell<'a>(model: &'a Grid, controller: &str, column: &str) -> Option<&'a str> {
    let (sheet, row) = model.find("controller", "id", controller)?;
    Some(sheet.cell(row, sheet.column(column)?))
}

pub(super) fn refuse<T>(reason: impl Into<String>) -> Result<T, Diagnostics> {
    Err(Diagnostic::error(reason).into())
}
