//! Reads and writes a list of plain structs as a Parquet file, one column for each field.

use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use axum::body::Bytes;
use parquet::basic::{Compression, ZstdLevel};
use parquet::column::reader::get_typed_column_reader;
use parquet::column::writer::ColumnCloseResult;
use parquet::data_type::{ByteArray, ByteArrayType, DataType, DoubleType, Int64Type};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::reader::{FileReader, RowGroupReader, SerializedFileReader};
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::parser::parse_message_type;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

/// The key under which a file carries a note of our own.
const NOTE: &str = "poletop";
/// The key of its checksum, and how the value begins, so that it is found before anything in the file is believed.
const CHECKSUM: &str = "poletop-blake3:";
const HASH_DIGITS: usize = 64;
/// Row groups are encoded and decoded side by side.
const ROWS_IN_A_GROUP: usize = 1 << 16;

/// Milliseconds since 1970, which other readers see as a timestamp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(pub i64);

/// The type of a field. Every column may hold nulls.
pub trait Field: Sized {
    type Stored: DataType;
    /// What comes before and after the column's name in a schema.
    const SCHEMA: (&str, &str);
    fn store(&self) -> Option<Raw<Self>>;
    fn load(raw: Raw<Self>) -> Self;
}

type Raw<F> = <<F as Field>::Stored as DataType>::T;

macro_rules! field {
    ($field:ty, $stored:ty, $schema:expr, $store:expr, $load:expr) => {
        impl Field for $field {
            type Stored = $stored;
            const SCHEMA: (&str, &str) = $schema;
            fn store(&self) -> Option<Raw<Self>> {
                Some($store(self))
            }
            fn load(raw: Raw<Self>) -> Self {
                $load(raw)
            }
        }
    };
}

field!(f64, DoubleType, ("double", ""), |it: &f64| *it, |raw| raw);
field!(i64, Int64Type, ("int64", ""), |it: &i64| *it, |raw| raw);
field!(Time, Int64Type, ("int64", "(TIMESTAMP(MILLIS,true))"), |it: &Time| it.0, Time);
field!(String, ByteArrayType, ("binary", "(STRING)"), |it: &String| it.as_str().into(), |raw: ByteArray| {
    String::from_utf8_lossy(raw.data()).into_owned()
});

impl<F: Field> Field for Option<F> {
    type Stored = F::Stored;
    const SCHEMA: (&str, &str) = F::SCHEMA;

    fn store(&self) -> Option<Raw<Self>> {
        self.as_ref()?.store()
    }

    fn load(raw: Raw<Self>) -> Self {
        Some(F::load(raw))
    }
}

/// Made by [`row!`].
pub trait Row: Default + Clone + Send + Sync {
    /// Of the folder that holds its files.
    const TABLE: &str;
    fn columns() -> Vec<(&'static str, (&'static str, &'static str))>;
    fn write(rows: &[Self], group: &mut SerializedRowGroupWriter<Vec<u8>>) -> Result<()>;
    fn read(rows: &mut [Self], group: &dyn RowGroupReader) -> Result<()>;
}

/// Declares a struct, and how it is stored.
macro_rules! row {
    ($(#[$note:meta])* $name:ident in $table:literal { $($(#[$field_note:meta])* $field:ident: $ty:ty,)* }) => {
        $(#[$note])*
        #[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
        pub struct $name {
            $($(#[$field_note])* pub $field: $ty,)*
        }

        impl super::columns::Row for $name {
            const TABLE: &str = $table;

            fn columns() -> Vec<(&'static str, (&'static str, &'static str))> {
                vec![$((stringify!($field), <$ty as super::columns::Field>::SCHEMA)),*]
            }

            fn write(
                rows: &[Self],
                group: &mut parquet::file::writer::SerializedRowGroupWriter<Vec<u8>>,
            ) -> anyhow::Result<()> {
                $(super::columns::write_column(group, rows.iter().map(|row| &row.$field))?;)*
                Ok(())
            }

            fn read(rows: &mut [Self], group: &dyn parquet::file::reader::RowGroupReader) -> anyhow::Result<()> {
                $(super::columns::read_column(group, stringify!($field), rows.iter_mut().map(|row| &mut row.$field))?;)*
                Ok(())
            }
        }
    };
}
pub(super) use row;

pub fn write_column<'a, F: Field + 'a>(
    group: &mut SerializedRowGroupWriter<Vec<u8>>,
    fields: impl Iterator<Item = &'a F>,
) -> Result<()> {
    let stored: Vec<_> = fields.map(F::store).collect();
    let is_present: Vec<i16> = stored.iter().map(|it| it.is_some().into()).collect();
    let values: Vec<_> = stored.into_iter().flatten().collect();
    let mut column = group.next_column()?.context("the schema lacks a column")?;
    column.typed::<F::Stored>().write_batch(&values, Some(&is_present), None)?;
    Ok(column.close()?)
}

/// A column that the file lacks is left at its default, so a later version can add columns.
pub fn read_column<'a, F: Field + 'a>(
    group: &dyn RowGroupReader,
    name: &str,
    fields: impl ExactSizeIterator<Item = &'a mut F>,
) -> Result<()> {
    let columns = group.metadata().columns();
    let Some(at) = columns.iter().position(|column| column.column_descr().name() == name) else { return Ok(()) };
    ensure!(columns[at].column_type() == F::Stored::get_physical_type(), "the column {name} has another type");
    let (mut is_present, mut values) = (Vec::new(), Vec::new());
    let mut reader = get_typed_column_reader::<F::Stored>(group.get_column_reader(at)?);
    reader.read_records(fields.len(), Some(&mut is_present), None, &mut values)?;
    let present = fields.zip(is_present).filter(|&(_, level)| level == 1);
    present.zip(values).for_each(|((field, _), raw)| *field = F::load(raw));
    Ok(())
}

/// The file appears whole and synced, or not at all.
pub fn write<R: Row>(path: &Path, rows: &[R], note: String) -> Result<()> {
    let groups: Vec<Bytes> = rows.par_chunks(ROWS_IN_A_GROUP).map(file_of_one_group).collect::<Result<_>>()?;
    let mut writer = writer::<R>(note)?;
    groups.into_iter().try_for_each(|group| copy_group(group, &mut writer))?;
    let mut bytes = writer.into_inner()?;
    let (place, checksum) = checksum(&bytes).context("the file has no place for its checksum")?;
    bytes[place].copy_from_slice(checksum.as_bytes());
    replace(path, |mut file| Ok(file.write_all(&bytes)?))
}

fn writer<R: Row>(note: String) -> Result<SerializedFileWriter<Vec<u8>>> {
    let column = |(name, (before, after))| format!("optional {before} {name} {after};");
    let schema = format!("message {} {{ {} }}", R::TABLE, R::columns().into_iter().map(column).collect::<String>());
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_key_value_metadata(Some(vec![
            KeyValue::new(NOTE.to_owned(), note),
            KeyValue::new(CHECKSUM.to_owned(), format!("{CHECKSUM}{:HASH_DIGITS$}", "")),
        ]));
    Ok(SerializedFileWriter::new(Vec::new(), Arc::new(parse_message_type(&schema)?), Arc::new(properties.build()))?)
}

fn file_of_one_group<R: Row>(rows: &[R]) -> Result<Bytes> {
    let mut writer = writer::<R>(String::new())?;
    let mut group = writer.next_row_group()?;
    R::write(rows, &mut group)?;
    group.close()?;
    Ok(writer.into_inner()?.into())
}

/// As it is, without decoding it.
fn copy_group(file: Bytes, writer: &mut SerializedFileWriter<Vec<u8>>) -> Result<()> {
    let (reader, mut copy) = (SerializedFileReader::new(file.clone())?, writer.next_row_group()?);
    let group = reader.metadata().row_group(0);
    for column in group.columns() {
        let closed = ColumnCloseResult {
            bytes_written: column.compressed_size().try_into()?,
            rows_written: group.num_rows().try_into()?,
            metadata: column.clone(),
            bloom_filter: None,
            column_index: None,
            offset_index: None,
        };
        copy.append_column(&file, closed)?;
    }
    copy.close()?;
    Ok(())
}

/// Where a file's checksum is, and what it should be: the hash of all its other bytes. `None` for an older file.
fn checksum(bytes: &[u8]) -> Option<(Range<usize>, String)> {
    let start = bytes.windows(CHECKSUM.len()).rposition(|it| it == CHECKSUM.as_bytes())? + CHECKSUM.len();
    let hash = blake3::Hasher::new().update(&bytes[..start]).update(bytes.get(start + HASH_DIGITS..)?).finalize();
    Some((start..start + HASH_DIGITS, hash.to_string()))
}

/// The rows of a file, with the note that was written with them. An error means that it is damaged.
pub fn read<R: Row>(bytes: Vec<u8>) -> Result<(Vec<R>, String)> {
    ensure!(checksum(&bytes).is_none_or(|(place, it)| bytes[place] == *it.as_bytes()), "its checksum is wrong");
    let reader = SerializedFileReader::new(Bytes::from(bytes))?;
    let read_group = |group| {
        let group = reader.get_row_group(group)?;
        let mut rows = vec![R::default(); usize::try_from(group.metadata().num_rows())?];
        R::read(&mut rows, &*group).map(|()| rows)
    };
    let groups: Vec<_> = (0..reader.num_row_groups()).into_par_iter().map(read_group).collect::<Result<_>>()?;
    let rows = itertools::concat(groups);
    let mut notes = reader.metadata().file_metadata().key_value_metadata().into_iter().flatten();
    Ok((rows, notes.find(|it| it.key == NOTE).and_then(|it| it.value.clone()).unwrap_or_default()))
}

/// Writes a file under another name, syncs it, and then gives it this one.
pub fn replace(path: &Path, fill: impl FnOnce(&File) -> Result<()>) -> Result<()> {
    let (folder, stem) = path.parent().zip(path.file_stem()).context("a file has a folder and a name")?;
    // pandas and Spark read every file of a folder whose name does not begin with a dot.
    let draft = folder.join(format!(".{}.draft", stem.display()));
    let write = || -> Result<()> {
        fs::create_dir_all(folder)?;
        let file = File::create(&draft)?;
        fill(&file)?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        // The folder may be new too.
        folder.ancestors().take(2).filter(|it| it.is_dir()).try_for_each(|it| Ok(File::open(it)?.sync_all()?))
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
