//! Release 0.6.0 wrote these disks in its own tests, each with the one record that it made of it at a start.
//! Between them they have every kind of edit, and every kind of step but `Roster`.

use poletop_keeper::{EarlierLogs, Migrated};

type Disk = Vec<Vec<u8>>;

fn disks() -> Vec<(Disk, Vec<u8>)> {
    postcard::from_bytes(&miniz_oxide::inflate::decompress_to_vec(include_bytes!("disks-of-d9c0dde5")).unwrap())
        .unwrap()
}

fn migrated(format5: Disk) -> Migrated {
    EarlierLogs { format5, ..EarlierLogs::default() }.migrate("nobody", |_| Ok(Vec::new())).unwrap()
}

#[test]
fn each_log_of_format_5_adds_up_to_what_it_did() {
    assert_eq!(disks().len(), 21);
    for (place, (disk, record)) in disks().into_iter().enumerate() {
        assert!(migrated(disk).record.unwrap() == migrated(vec![record]).record.unwrap(), "disk {place}");
    }
}

#[test]
fn a_damaged_log_of_format_5_is_read_up_to_the_damage() {
    let (mut disk, _) = disks().pop().unwrap();
    disk[1][0] ^= 1;
    let Migrated { record, unreadable, .. } = migrated(disk.clone());
    assert!(record.unwrap() == migrated(disk[..1].to_vec()).record.unwrap() && unreadable == disk.len() - 1);
    disk[0][0] ^= 1;
    let Migrated { record, unreadable, .. } = migrated(disk.clone());
    assert!(record.is_none() && unreadable == disk.len());
}
