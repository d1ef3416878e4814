//! The registers that say which piece of equipment a device is.

use anyhow::{Result, ensure};
use serde::Deserialize;

use crate::grid::is_blank;
use crate::identity::text_of;
use crate::modbus::{Table, Turn};

const MOST_REGISTERS: u32 = 32;

/// Some registers that never change, such as those of a serial number or a model.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Label {
    #[serde(default)]
    table: Table,
    address: u16,
    length: u16,
}

pub fn check(labels: &[Label]) -> Result<()> {
    for Label { table, address, length } in labels {
        ensure!(matches!(table, Table::Holding | Table::Input), "its `table` is `holding` or `input`");
        ensure!(
            *length > 0 && address.checked_add(length - 1).is_some(),
            "`length` must be above 0, and end by address 65535"
        );
    }
    let registers: u32 = labels.iter().map(|label| u32::from(label.length)).sum();
    ensure!(registers <= MOST_REGISTERS, "it may have {MOST_REGISTERS} registers in all");
    Ok(())
}

/// Where they are, in words that never change from one build to the next.
pub fn place(labels: &[Label]) -> String {
    labels.iter().map(|it| format!(" {} {} {}", it.table == Table::Input, it.address, it.length)).collect()
}

/// It is empty if they are all blank.
pub async fn read(labels: &[Label], turn: &mut Turn<'_>) -> Result<String> {
    let mut all = Vec::new();
    for &Label { table, address, length } in labels {
        all.push(turn.read(table, address, length).await?);
    }
    if all.iter().all(|words| is_blank(words)) {
        return Ok(String::new());
    }
    Ok(Vec::from_iter(all.iter().map(|words| shown(words))).join(" "))
}

/// As a manual would: a number if it has up to two registers, and otherwise text if it is that.
fn shown(words: &[u16]) -> String {
    let text = text_of(words);
    let bytes = Vec::from_iter(words.iter().flat_map(|word| word.to_be_bytes()));
    let is_text =
        text.bytes().filter(|&byte| byte != b' ').eq(bytes.iter().copied().filter(|byte| !matches!(byte, 0 | b' ')));
    match *words {
        [word] => word.to_string(),
        [high, low] => (u32::from(high) << 16 | u32::from(low)).to_string(),
        _ if is_text && !text.is_empty() => text,
        _ => words.iter().map(|word| format!("{word:04x}")).collect(),
    }
}
