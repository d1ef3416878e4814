//! This reads the memory of the whole process, so no other test may share it.
#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::thread;
use std::time::Duration;

#[allow(dead_code, unused_imports)]
#[path = "../src/service/heap.rs"]
mod heap;

fn resident_mb() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kb = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB")).unwrap();
    kb.trim().parse::<usize>().unwrap() / 1024
}

#[test]
fn what_a_job_frees_goes_back_to_the_system() {
    let before = resident_mb();
    let all: Vec<Vec<u8>> = (0..200_000).map(|_| vec![1; 1_000]).collect();
    let _kept: Vec<_> = all.into_iter().step_by(1_000).collect();
    heap::trim();
    let mut samples = (0..300).map(|_| (thread::sleep(Duration::from_millis(100)), resident_mb()).1);
    assert!(samples.any(|mb| mb < before + 50));
}
