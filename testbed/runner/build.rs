//! Builds the library that `wall_clock.rs` preloads into controllers.

fn main() {
    let source = "src/wall_clock.c";
    let library = std::env::var("OUT_DIR").expect("cargo sets it") + "/wall_clock.so";
    let mut compiler = cc::Build::new().get_compiler().to_command();
    let status = compiler.args(["-shared", "-fPIC", source, "-o", &library, "-ldl"]).status();
    assert!(status.is_ok_and(|status| status.success()), "cannot compile {source}");
    println!("cargo::rerun-if-changed={source}");
}
