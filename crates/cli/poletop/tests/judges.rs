//! `poletop eval` and `poletop verify`, as a person or a script meets them.

use std::fs;
use std::path::Path;
use std::process::Command;

const CASE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../cases/curtail");

/// The exit code, and what was printed on standard output and standard error.
fn poletop(folder: &Path, arguments: &str) -> (i32, String, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_poletop"));
    let output = command.current_dir(folder).args(arguments.split(' ')).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    (output.status.code().unwrap(), text(output.stdout), text(output.stderr))
}

#[test]
fn eval_prints_the_setpoints_or_the_reason_for_refusing() {
    let case = Path::new(CASE);
    let (code, printed, _) = poletop(case, "eval program.rules --grid grid --readings readings/over");
    assert_eq!((code, printed), (0, fs::read_to_string(case.join("expected/over.csv")).unwrap()));

    let (code, printed, reason) = poletop(case, "eval ../refused/misspelt.rules --grid grid --readings readings/over");
    assert_eq!((code, printed.as_str()), (1, ""));
    assert!(reason.contains("votlage"), "{reason}");
}

#[test]
fn verify_passes_a_saved_record_until_a_setpoint_in_it_is_changed() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let scenario = format!(
        "grid = '{CASE}/grid'\nprogram = '{CASE}/program.rules'\nseconds = 8\nseed = 1\nsun = 0.3\n\
         [[event]]\nat = 1.0\ndo = 'freeze'\nfor = 8.0\n"
    );
    fs::write(folder.join("still.toml"), scenario).unwrap();
    let (code, _, error) = poletop(folder, "sim still.toml --record record");
    assert_eq!(code, 0, "{error}");
    let (code, verdict, _) = poletop(folder, "verify record --everything");
    assert_eq!(code, 0, "{verdict}");
    for row in verdict.lines().skip(1) {
        let [check, violations, checked, unchecked] = row.split_whitespace().collect::<Vec<_>>()[..] else {
            panic!("{row}")
        };
        let has_no_case = matches!(check, "reversal" | "in_force" | "overrides" | "schedules" | "bystanders");
        // The seconds after the first deploy are not judged for omissions.
        let is_whole = unchecked == "0" || check == "omission";
        assert!(violations == "0" && (checked == "0") == has_no_case && is_whole, "{verdict}");
    }

    let path = folder.join("record/writes.csv");
    fs::write(&path, fs::read_to_string(&path).unwrap().replacen("0,rule,applied", "1,rule,applied", 1)).unwrap();
    let (code, verdict, _) = poletop(folder, "verify record");
    assert_eq!(code, 1);
    assert!(verdict.contains("\nphantom at "), "{verdict}");
}

#[test]
fn without_traces_convergence_is_judged_and_the_rest_is_called_unchecked() {
    let folder = tempfile::tempdir().unwrap();
    let calm = format!(
        "grid = '{CASE}/grid'\nprogram = '{CASE}/program.rules'\nseconds = 12\nseed = 1\nsun = 0.3\ntrace = false\n\
         [[event]]\nat = 1.0\ndo = 'freeze'\nfor = 12.0\n"
    );
    fs::write(folder.path().join("calm.toml"), &calm).unwrap();
    let (code, summary, _) = poletop(folder.path(), "sim calm.toml");
    assert!(code == 0 && summary.contains("nothing was checked for: stale, mixed revision, phantom."), "{summary}");

    // A lease may or may not outlast this outage. If it lapses, `stale` has that to check.
    let scenario = format!(
        "{calm}[[event]]\nat = 1.0\ndo = 'pause'\ncontrollers = 'leader'\nfor = 2.0\n\
         [[event]]\nat = 1.1\ndo = 'kill'\ncontrollers = 'all'\nfor = 1.0\n"
    );
    fs::write(folder.path().join("blind.toml"), scenario).unwrap();
    let (code, summary, error) = poletop(folder.path(), "sim blind.toml --record record");
    assert_eq!(code, 0, "{summary}{error}");
    assert!(
        summary.contains("nothing was checked for: ") && summary.contains(" mixed revision, phantom."),
        "{summary}"
    );

    let faults = fs::read_to_string(folder.path().join("record/faults.csv")).unwrap();
    assert_eq!((faults.matches(",pause,").count(), faults.matches(",resume,").count()), (1, 1), "{faults}");
}

#[test]
fn what_would_be_ignored_is_warned_of_and_a_negative_rating_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let (code, _, said) = poletop(folder, &format!("eval {CASE}/program.rules --grid {CASE}/grid --readings ."));
    assert!(code == 0 && said.contains("has no voltage.csv"), "{said}");

    poletop_language::Grid::load(&Path::new(CASE).join("grid")).unwrap().save(&folder.join("grid")).unwrap();
    let scenario =
        format!("grid = 'grid'\nprogram = '{CASE}/program.rules'\nseconds = 1\n[[event]]\nat = 5\ndo = 'freeze'");
    fs::write(folder.join("short.toml"), scenario).unwrap();
    let (code, _, said) = poletop(folder, "sim short.toml");
    assert!(code == 0 && said.contains("events from 5 s on will not happen"), "{said}");

    let inverters = fs::read_to_string(folder.join("grid/inverter.csv")).unwrap();
    let (rest, last_rating) = inverters.rsplit_once(',').unwrap();
    fs::write(folder.join("grid/inverter.csv"), format!("{rest},-{last_rating}")).unwrap();
    let (code, _, said) = poletop(folder, "sim short.toml");
    assert!(code == 1 && said.contains("cannot be below 0"), "{said}");
}

#[test]
fn a_reader_that_has_gone_away_is_no_error() {
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let mut command = Command::new(env!("CARGO_BIN_EXE_poletop"));
    let output = command.args(["check", &format!("{CASE}/program.rules")]).stdout(writer).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}
