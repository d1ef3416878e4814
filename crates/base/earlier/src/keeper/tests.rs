//! Commit 1dd232bf wrote these disks in its own tests, each with the one record that it made of it at a start.

use super::*;

type Disk = Vec<Vec<u8>>;
/// A keeper's name, its disk, and that record. Between them they have nearly every kind of step and edit.
type Replayed = (String, Disk, Vec<u8>);
/// A keeper's name, an earlier release's log, a later one's, and the record of both.
type Parted = (String, Disk, Disk, Vec<u8>);

fn disks() -> (Vec<Replayed>, Vec<Parted>) {
    whole(&miniz_oxide::inflate::decompress_to_vec(include_bytes!("disks-of-1dd232bf")).unwrap()).unwrap()
}

fn log(disk: &[Vec<u8>], keeper: &str) -> Log {
    read(disk, keeper, &|_| None).unwrap()
}

#[test]
fn each_log_adds_up_to_what_it_did() {
    assert_eq!(disks().0.len(), 28);
    for (keeper, disk, record) in disks().0 {
        assert_eq!(log(&disk, &keeper), log(&[record], &keeper));
    }
}

#[test]
fn two_logs_that_have_parted_are_joined_as_they_were() {
    let mut set_aside = 0;
    for (keeper, earlier, later, record) in disks().1 {
        let joined = join(log(&earlier, &keeper), log(&later, &keeper), None, |_| Ok::<_, ()>(Vec::new())).unwrap();
        assert_eq!(joined.log, log(&[record], &keeper));
        set_aside += usize::from(joined.set_aside_from.is_some());
    }
    assert_eq!((set_aside, disks().1.len()), (13, 16));
}

#[test]
fn a_damaged_disk_is_read_up_to_the_damage() {
    let (keeper, mut disk, _) = disks().0.pop().unwrap();
    let sound = log(&disk[..1], &keeper);
    disk[1][0] ^= 1;
    assert_eq!(log(&disk, &keeper), Log { unreadable: disk.len() - 1, ..sound });
}
