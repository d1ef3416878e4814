use std::fs;
use std::process::Command;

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

fn found(folder: &TempDir) -> EarlierLogs {
    earlier_logs(&Database::open(folder.path().join("keeper.redb")).unwrap()).unwrap()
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
    for commit in ["88b231a", "ca7f9eb1", "1dd232bf", "d9c0dde5"] {
        let folder = data_of(commit, "s1");
        let file = folder.path().join("keeper.redb");
        let (bytes, earlier) = (fs::read(&file).unwrap(), found(&folder));
        let record = earlier.migrate("s1", |_| Ok(Vec::new())).unwrap().record.unwrap();
        for count in 0.. {
            fs::write(&file, &bytes).unwrap();
            let backend = HeldBack::new(CheckedFile::open(&file).unwrap());
            let database = Database::builder().create_with_backend(backend.clone()).unwrap();
            write(&database, &record, true, None).unwrap();
            let is_all = backend.cut_off_after(count);
            drop((database, backend));

            assert!(read(&folder).unwrap() == [record.clone()], "{commit}, after {count} writes");
            assert!(found(&folder) == earlier);
            if is_all {
                assert!(count > 5);
                break;
            }
        }
    }
}

#[test]
fn a_file_of_an_unknown_format_is_refused_and_left_byte_for_byte() {
    let later: Records = TableDefinition::new("records 7");
    for (name, table) in
        [("keeper.redb", later), ("keeper.redb", BEFORE), ("history.redb", later), ("history.redb", BEFORE)]
    {
        let folder = data_of("ca7f9eb1", "s1");
        let file = folder.path().join(name);
        if name == "history.redb" && table.to_string() == BEFORE.to_string() {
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
    replace_table(&file, TableDefinition::new("records 7"), &[vec![7]]);
    let bytes = fs::read(&file).unwrap();
    for replace in [false, true] {
        assert!(RecordStore::new(folder.path()).write(&[1], replace, |alarm| panic!("{alarm}")).is_err());
    }
    assert!(fs::read(&file).unwrap() == bytes);
}

/// A store whose two logs have these fractions of one keeper's records.
fn with_two_logs(before: usize, format4: usize) -> TempDir {
    let folder = data_of("ca7f9eb1", "s1");
    let (file, all) = (folder.path().join("keeper.redb"), found(&folder).before);
    replace_table(&file, BEFORE, &all[..all.len() / before]);
    replace_table(&file, FORMAT4, &all[..all.len() / format4]);
    folder
}

fn sets_a_log_aside(folder: &TempDir) -> bool {
    let mut store = RecordStore::new(folder.path());
    store.read("s1", |alarm| panic!("{alarm}")).unwrap();
    store.has_set_aside
}

#[test]
fn a_store_is_migrated_only_once() {
    let folder = data_of("1dd232bf", "s1");
    let mut records = read(&folder).unwrap();
    RecordStore::new(folder.path()).write(&[1], false, drop).unwrap();
    records.push(vec![1]);
    assert!(read(&folder).unwrap() == records);
}

#[test]
fn of_two_logs_the_one_that_was_last_saved_to_goes_on() {
    let whole = read(&data_of("ca7f9eb1", "s1")).unwrap();
    for before in [1, 2] {
        assert!(!sets_a_log_aside(&with_two_logs(before, 1)));
        assert!(read(&with_two_logs(before, 1)).unwrap() == whole);
    }
    let folder = with_two_logs(1, 2);
    let logs = found(&folder);
    assert!(sets_a_log_aside(&folder) && found(&folder) == logs);
    assert!(String::from_utf8_lossy(&read(&folder).unwrap()[0]).contains("revoke p3"));
}

#[test]
fn a_log_of_format_4_that_is_damaged_from_its_start_counts_as_empty() {
    let (folder, alarms) = (data_of("1dd232bf", "s1"), std::cell::RefCell::new(Vec::new()));
    replace_table(&folder.path().join("keeper.redb"), FORMAT4, &[vec![7; 100]]);
    assert!(RecordStore::new(folder.path()).read("s1", |it| alarms.borrow_mut().push(it)).unwrap().is_empty());
    assert!(alarms.borrow()[0].contains("could not be read"));
}

#[test]
fn archived_changes_of_a_log_that_is_set_aside_are_listed_and_can_be_saved_again() {
    let folder = with_two_logs(1, 2);
    let [operator, what, statement] = ["ann", "put tag inverter=i1", r#"["wo-17",{}]"#].map(String::from);
    let (revision, previous, signature) = (1_000_000_900, 1_000_000_899, Vec::new());
    let record = Record { revision, previous, unix_s: 0, operator, what, statement, signature };
    Archive::open(folder.path()).unwrap().add(vec![record]).unwrap();

    assert!(String::from_utf8_lossy(&read(&folder).unwrap()[0]).contains("by ann: put tag inverter=i1"));
    assert_eq!(Archive::open(folder.path()).unwrap().find("wo-17").unwrap(), None);
}

#[test]
fn a_migration_that_is_cut_off_before_it_trims_the_archive_is_finished_at_the_next_start() {
    let folder = with_two_logs(1, 2);
    let [operator, what, statement] = ["ann", "put tag inverter=i1", r#"["wo-17",{}]"#].map(String::from);
    let (revision, previous, signature) = (1_000_000_900, 1_000_000_899, Vec::new());
    let record = Record { revision, previous, unix_s: 0, operator, what, statement, signature };
    Archive::open(folder.path()).unwrap().add(vec![record]).unwrap();
    let obstacle = folder.path().join("history.set-aside");
    fs::create_dir(&obstacle).unwrap();
    assert!(RecordStore::new(folder.path()).read("s1", drop).is_err());
    fs::remove_dir(obstacle).unwrap();

    assert!(sets_a_log_aside(&folder));
    assert_eq!(Archive::open(folder.path()).unwrap().find("wo-17").unwrap(), None);
    assert!(!sets_a_log_aside(&folder));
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
