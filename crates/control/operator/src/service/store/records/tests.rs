use std::fs;
use std::process::Command;

use poletop_keeper::{Record, migrate, setting_aside};
use tempfile::TempDir;

use super::*;
use crate::service::store::{CheckedFile, HeldBack};

/// The data folder of a keeper of that commit. The first was killed, so its files were never closed.
fn data_of(commit: &str, keeper: &str) -> TempDir {
    let (folder, root) = (tempfile::tempdir().unwrap(), env!("CARGO_MANIFEST_DIR"));
    let packed = format!("{root}/../../cli/poletop/tests/stored/fixtures/{commit}.tar.gz");
    let arguments = ["-xzf", &packed, "--strip-components=5", &format!("./cluster/controllers/{keeper}/data")];
    assert!(Command::new("tar").args(arguments).current_dir(&folder).status().unwrap().success());
    folder
}

fn read(folder: &TempDir) -> io::Result<Vec<Vec<u8>>> {
    RecordStore::new(folder.path()).read("s1", |alarm| panic!("{alarm}"))
}

fn found(folder: &TempDir) -> Found {
    find(&Database::open(folder.path().join("keeper.redb")).unwrap()).unwrap()
}

/// As another release would.
fn replace_table(file: &Path, table: Records, records: &[Vec<u8>]) {
    let database = Database::open(file).unwrap();
    let transaction = database.begin_write().unwrap();
    transaction.delete_table(table).unwrap();
    for (record, key) in records.iter().zip(0..) {
        transaction.open_table(table).unwrap().insert(key, &record[..]).unwrap();
    }
    transaction.commit().unwrap();
}

#[test]
fn a_migration_that_is_cut_off_after_any_write_loses_nothing() {
    for commit in ["88b231a", "ca7f9eb1"] {
        let folder = data_of(commit, "s1");
        let file = folder.path().join("keeper.redb");
        let (bytes, earlier) = (fs::read(&file).unwrap(), found(&folder).earlier);
        let Migrated { record, last_request, .. } = migrate(&earlier, "s1").unwrap();
        for count in 0.. {
            fs::write(&file, &bytes).unwrap();
            let backend = HeldBack::new(CheckedFile::open(&file).unwrap());
            let database = Database::builder().create_with_backend(backend.clone()).unwrap();
            adopt(&database, Some(&record), last_request.as_deref()).unwrap();
            let is_all = backend.cut_off_after(count);
            drop((database, backend));

            assert!(read(&folder).unwrap() == [record.clone()], "{commit}, after {count} writes");
            assert!(found(&folder).earlier == earlier);
            if is_all {
                assert!(count > 5);
                break;
            }
        }
    }
}

#[test]
fn a_file_of_an_unknown_format_is_refused_and_left_byte_for_byte() {
    let later: Records = TableDefinition::new("records 5");
    for (name, table) in
        [("keeper.redb", later), ("keeper.redb", EARLIER), ("history.redb", later), ("history.redb", EARLIER)]
    {
        let folder = data_of("ca7f9eb1", "s1");
        let file = folder.path().join(name);
        if name == "history.redb" && table.to_string() == EARLIER.to_string() {
            // The archive has a table of that name too, with other types.
            fs::copy(folder.path().join("keeper.redb"), &file).unwrap();
        }
        replace_table(&file, table, &[vec![7; 100]]);
        // It was in use at a power cut, so opening it calls for a repair.
        let in_use = Database::open(&file).unwrap();
        let bytes = fs::read(&file).unwrap();
        drop(in_use);
        fs::write(&file, &bytes).unwrap();

        let error = if name == "keeper.redb" { read(&folder).err() } else { Archive::open(folder.path()).err() };
        assert!(error.unwrap().to_string().contains(&format!("{name} is of another format")));
        assert!(fs::read(&file).unwrap() == bytes && !file.with_extension("corrupt").exists());
    }
}

#[test]
fn a_store_of_a_later_release_is_not_written_either() {
    let folder = data_of("ca7f9eb1", "s1");
    let file = folder.path().join("keeper.redb");
    replace_table(&file, TableDefinition::new("records 5"), &[vec![7]]);
    let bytes = fs::read(&file).unwrap();
    for replace in [false, true] {
        assert!(RecordStore::new(folder.path()).write(&[1], replace, |alarm| panic!("{alarm}")).is_err());
    }
    assert!(fs::read(&file).unwrap() == bytes);
}

#[test]
fn after_going_back_a_release_the_records_that_were_last_saved_to_count() {
    let (folder, later) = (data_of("ca7f9eb1", "s1"), found(&data_of("ca7f9eb1", "s1")).earlier);
    let file = folder.path().join("keeper.redb");
    replace_table(&file, EARLIER, &later[..later.len() / 2]);
    let mut records = read(&folder).unwrap();
    RecordStore::new(folder.path()).write(&[1], false, drop).unwrap();
    records.push(vec![1]);
    assert!(read(&folder).unwrap() == records, "it was migrated a second time");

    replace_table(&file, EARLIER, &later);
    let mut store = RecordStore::new(folder.path());
    let now = store.read("s1", |alarm| panic!("{alarm}")).unwrap();
    assert!(store.has_set_aside && now == [setting_aside(&[migrate(&later, "s1").unwrap().record], &records, "s1")]);
    drop(store);
    let set_aside = rows(&Database::open(&file).unwrap().begin_read().unwrap(), SET_ASIDE, |_, it| it.to_vec());
    assert!(set_aside.unwrap() == records);
}

#[test]
fn a_keeper_that_only_caught_up_under_the_earlier_release_keeps_todays_records() {
    let (folder, later) = (data_of("ca7f9eb1", "s1"), found(&data_of("ca7f9eb1", "s1")).earlier);
    let file = folder.path().join("keeper.redb");
    replace_table(&file, EARLIER, &later[..later.len() / 2]);
    read(&folder).unwrap();
    let caught_up = vec![migrate(&later, "s1").unwrap().record, vec![1]];
    replace_table(&file, RECORDS, &caught_up);
    replace_table(&file, EARLIER, &later);
    assert!(read(&folder).unwrap() == caught_up);
}

#[test]
fn archived_changes_of_a_log_that_is_set_aside_are_listed_and_can_be_saved_again() {
    let (folder, later) = (data_of("ca7f9eb1", "s1"), found(&data_of("ca7f9eb1", "s1")).earlier);
    let file = folder.path().join("keeper.redb");
    replace_table(&file, EARLIER, &later[..later.len() / 2]);
    read(&folder).unwrap();
    let [operator, what, statement] = ["ann", "put tag inverter=i1", r#"["wo-17",{}]"#].map(String::from);
    let (revision, previous, signature) = (1_000_000_900, 1_000_000_899, Vec::new());
    let record = Record { revision, previous, unix_s: 0, operator, what, statement, signature };
    Archive::open(folder.path()).unwrap().add(vec![record]).unwrap();

    replace_table(&file, EARLIER, &later);
    assert!(String::from_utf8_lossy(&read(&folder).unwrap()[0]).contains("by ann: put tag inverter=i1"));
    assert_eq!(Archive::open(folder.path()).unwrap().find("wo-17").unwrap(), None);
}

#[test]
fn a_damaged_store_is_not_set_aside_over_an_earlier_one() {
    let folder = tempfile::tempdir().unwrap();
    for byte in [1, 2] {
        fs::write(folder.path().join("keeper.redb"), [byte; 10_000]).unwrap();
        assert!(RecordStore::new(folder.path()).read("s1", drop).unwrap().is_empty());
    }
    assert_eq!(
        ["keeper.corrupt", "keeper.corrupt-2"].map(|name| fs::read(folder.path().join(name)).unwrap()[0]),
        [1, 2]
    );
}
