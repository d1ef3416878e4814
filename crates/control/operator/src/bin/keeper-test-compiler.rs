//! Stands in for `poletop compiler` in this crate's tests, which cannot use the `poletop` binary.

fn main() -> anyhow::Result<()> {
    poletop_operator::serve_as_compiler()
}
