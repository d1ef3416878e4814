//! Counts the instructions that the engine takes, with Valgrind. Unlike a time, that is the same however busy the machine is.

use std::process::Command;
use std::sync::Arc;
use std::{env, fs};

use poletop_engine::Evaluator;
use poletop_plan::Circuit;

/// Names the file of circuits, in the copy of the test that Valgrind runs.
const TO_COUNT: &str = "POLETOP_CIRCUITS_TO_COUNT";

/// Call it first in a test that counts. If this process is that test's copy, it makes the passes, and the test should return.
pub fn is_being_counted() -> bool {
    let Some(file) = env::var_os(TO_COUNT) else { return false };
    for circuit in postcard::from_bytes::<Vec<Circuit>>(&fs::read(file).unwrap()).unwrap() {
        one_counted_pass(Arc::new(circuit));
    }
    true
}

#[inline(never)]
fn one_counted_pass(circuit: Arc<Circuit>) {
    let mut evaluator = Evaluator::new(circuit.clone());
    (0..circuit.optional.len()).for_each(|input| evaluator.set_reading(input, Some(&["1.04".parse().unwrap()])));
    evaluator.bands(&Default::default());
}

/// For each circuit, those of a first pass and its bands.
pub fn of_one_pass(circuits: &[&Circuit]) -> Vec<f64> {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("circuits"), postcard::to_stdvec(circuits).unwrap()).unwrap();
    let pass = std::any::type_name_of_val(&one_counted_pass);
    let output = Command::new("valgrind")
        .args(["--tool=callgrind", "--callgrind-out-file=counts"])
        .args([format!("--zero-before={pass}"), format!("--dump-after={pass}")])
        .arg(env::current_exe().unwrap())
        .args(["--exact", std::thread::current().name().unwrap()])
        .env(TO_COUNT, "circuits")
        .current_dir(&folder)
        .output()
        .expect("this test needs Valgrind, which `scripts/test` installs");
    assert!(output.status.success(), "{output:?}");
    let count = |nth| {
        let counts = fs::read_to_string(folder.path().join(format!("counts.{nth}"))).unwrap();
        counts.lines().find_map(|line| line.strip_prefix("totals: ")).unwrap().parse().unwrap()
    };
    (1..=circuits.len()).map(count).collect()
}
