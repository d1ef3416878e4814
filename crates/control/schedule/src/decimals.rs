//! Whether a point or a comma is a file's decimal sign. The other may group thousands, so no number is read by a guess.

use std::borrow::Cow;

use poletop_language::Diagnostic;
use poletop_language::conventions::may_group_thousands;

pub struct Decimals {
    separator: u8,
    /// For points, and then commas.
    signs: [Sign; 2],
}

#[derive(Default)]
struct Sign {
    /// The first number that has it, with its line.
    first: Option<(u64, String)>,
    /// Whether any shows that it groups no thousands.
    is_decimal: bool,
}

impl Decimals {
    pub fn new(separator: u8) -> Decimals {
        Decimals { separator, signs: Default::default() }
    }

    /// The number with a decimal point. Where commas separate cells, it must have one already.
    pub fn read<'c>(&mut self, cell: &'c str, line: u64) -> Cow<'c, str> {
        let Some(at) = cell.find(['.', ',']).filter(|_| self.separator != b',') else { return cell.into() };
        let has_a_comma = cell.as_bytes()[at] == b',';
        let pointed = if has_a_comma { cell.replacen(',', ".", 1).into() } else { Cow::from(cell) };
        let sign = &mut self.signs[usize::from(has_a_comma)];
        sign.first.get_or_insert_with(|| (line, cell.to_owned()));
        sign.is_decimal |= !may_group_thousands(&pointed);
        pointed
    }

    pub fn finish(self) -> Result<(), (u64, Box<Diagnostic>)> {
        let [point, comma] = self.signs;
        let add_a_zero = "if it is the decimal sign, add a zero after the last digit";
        let (line, title, help) = match (point.first, comma.first) {
            (Some((one, pointed)), Some((other, cell))) => {
                let title = format!("`{pointed}` has a point and `{cell}` a comma, so one of them may group thousands");
                (one.max(other), title, "use one decimal sign, and no sign for thousands")
            }
            (Some((line, cell)), None) if !point.is_decimal && self.separator == b';' => {
                (line, format!("in a file with semicolons, the point in `{cell}` may group thousands"), add_a_zero)
            }
            (None, Some((line, cell))) if !comma.is_decimal => {
                (line, format!("the comma in `{cell}` may group thousands"), add_a_zero)
            }
            _ => return Ok(()),
        };
        Err((line, Diagnostic::error(title).help(help).into()))
    }
}
