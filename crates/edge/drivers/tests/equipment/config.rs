//! Mistakes in the configuration and in register maps.

use poletop_drivers::DriverConfig;

use crate::rig::Gateway;
use crate::scripted::Device;

fn error(config: &str, map: &str) -> String {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("m.toml"), map).unwrap();
    format!("{:#}", toml::from_str::<DriverConfig>(config).unwrap().check(folder.path()).unwrap_err())
}

#[test]
fn each_mistake_is_named_with_its_place() {
    for (config, wanted) in [
        ("socket = '0.0.0.0:7500'", "no authentication"),
        ("sunspec = [{device = 'i7', address = 'h:1'}]", "entry for i7: `i7` is not a device"),
        ("sunspec = [{device = 'd/a'}]", "either `address`"),
        ("sunspec = [{device = 'd/a', address = 'h'}]", "host:port"),
        ("sunspec = [{device = 'd/a', address = 'h:1'}, {device = 'd/a', address = 'h:2'}]", "listed twice"),
        ("sunspec = [{device = 'd/a', address = 'h:1'}, {device = 'd/b', address = 'h:1'}]", "d/a is the same unit"),
        ("sunspec = [{device = 'd/a', serial = 's'}, {device = 'd/b', serial = 's', baud = 300}]", "same port"),
        (
            "sunspec = [{device = 'd/a', address = 'h:1', nominal_v = 230, voltage_for = 'bus/b'},
                        {device = 'd/b', address = 'h:2', nominal_v = 230, voltage_for = 'bus/b'}]",
            "d/a gives the voltage of bus/b too",
        ),
        ("modbus = [{device = 'd/a', address = 'h:1', map = 'none.toml'}]", "none.toml: No such file"),
    ] {
        assert!(error(config, "").contains(wanted), "{}", error(config, ""));
    }
    for (map, wanted) in [
        ("", "no [input.NAME]"),
        ("[input.v]\npu = {adress = 1}", "line 2"),
        ("[input.v]\npu = {address = 65535, type = 'f32'}", "column `pu` of the input `v`: it runs past"),
        ("[input.v]\npu = {address = 1}", "it needs `signs_of_life`"),
        ("identity = [{address = 1, length = 33}]\noutput.o.address = 0", "in `identity`: it may have 32"),
        ("[output.o]\ntable = 'input'\naddress = 1", "output `o`: only `holding` and `coil`"),
        ("[output.a]\naddress = 1\ntype = 'u32'\n[output.b]\naddress = 2", "`a` and `b` write to the same"),
    ] {
        let error = error("modbus = [{device = 'd/a', address = 'h:1', map = 'm.toml'}]", map);
        assert!(error.contains(wanted) && error.contains("m.toml"), "{error}");
    }
}

#[test]
fn two_entries_may_not_write_one_register() {
    let (folder, map) = (tempfile::tempdir().unwrap(), "output.limit.address = 10");
    std::fs::write(folder.path().join("m.toml"), map).unwrap();
    let beside = |other| {
        format!(
            "modbus = [{{device = 'd/a', address = 'h:1', map = 'm.toml'}}, {{{other}, address = 'h:1', map = 'm.toml'}}]"
        )
    };
    assert!(error(&beside("device = 'd/b'"), map).contains("d/a is the same unit, and its `limit`"));
    for other in ["device = 'd/b', unit = 2", "device = 'bus/b'"] {
        toml::from_str::<DriverConfig>(&beside(other)).unwrap().check(folder.path()).unwrap();
    }
}

#[test]
fn a_serial_port_is_shared_under_any_name_even_one_that_appears_later() {
    for is_late in [false, true] {
        let (device, folder) = (Device::over_rtu(), tempfile::tempdir().unwrap());
        let link = folder.path().join("by-id");
        let plug_in = || std::os::unix::fs::symlink(device.serial_port(), &link).unwrap();
        let linked = device.mapped("b", "timeout_ms = 20000").replace(device.serial_port(), link.to_str().unwrap());
        if !is_late {
            plug_in();
        }
        let mut gateway = Gateway::start(&(device.sunspec("a", "timeout_ms = 20000") + &linked));
        gateway.await_more("a", 1);
        if is_late {
            plug_in();
        }
        gateway.await_more("b", 1);
    }
}
