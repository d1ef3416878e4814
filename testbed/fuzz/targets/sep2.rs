//! No requests upset the IEEE 2030.5 server, or reach another client's device.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    poletop_sep2::fuzzing::requests(input);
});
