//! No bytes make a reader of files panic: a scenario, `node.toml`, a profile, credentials, a register map, traces or totals.

#![no_main]

use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use poletop_drivers::{DriverConfig, EquipmentConfig};

/// Beside the example grids and programs, so that the paths in the example scenarios lead somewhere.
static FILE: LazyLock<(tempfile::TempDir, PathBuf)> = LazyLock::new(|| {
    let (folder, examples) =
        (tempfile::tempdir().unwrap(), Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples"));
    for name in ["grids", "programs"] {
        std::os::unix::fs::symlink(examples.join(name), folder.path().join(name)).unwrap();
    }
    std::fs::create_dir(folder.path().join("scenarios")).unwrap();
    let path = folder.path().join("scenarios/input");
    (folder, path)
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let path = &FILE.1;
    std::fs::write(path, input).unwrap();
    _ = poletop_scenario::Scenario::load(path).map_err(|errors| errors.to_string());
    _ = poletop_edge::Config::load(path);
    _ = poletop_edge::gateway::Config::check(path);
    let (device, address, map) = ("bus/b1".into(), Some("127.0.0.1:502".into()), Some(path.clone()));
    let modbus = vec![EquipmentConfig { device, address, map, ..EquipmentConfig::default() }];
    _ = DriverConfig { modbus, ..DriverConfig::default() }.check(FILE.0.path());
    _ = poletop_edge::TraceFile::read(path);
    _ = poletop_edge::Totals::read(path);
    _ = poletop_trust::Profile::load(path);
    _ = poletop_trust::Credentials::load(path);
});
