# Numbers

## The problem

The controllers add up a feeder's inverters in whatever groups the plan makes, and the reference adds them in one go. To check
one against the other with `==`, a sum must not depend on its order. The language therefore fixes exact decimals with six
places, below 10^12. What was left to choose was how to hold them.

Figures are from `cargo run --release -p poletop-language --example number_options`, on a shared and busy x86-64 machine.

## Options

- **`f64`.** Adding the same 38,000 outputs in groups of 1 to 100 gave **27 different totals**. Cutting to six places does not
  rescue it: **715 of the 38,000** readings change just by being read and cut, because the nearest float is a little under
  them. Every check would need a tolerance, and `V > Top` could go either way on two controllers. Used only for physics.
- **A decimal library.** Not tried. `rust_decimal` rounds its divisions where the language cuts, and is twice the size.
- **Millionths in an `i64`.** Chosen. The limit is 10^18 millionths, so two numbers add without overflow and the range check
  comes after. A product needs up to 120 bits:

| | always 128 bits | 64 bits when it fits |
| --- | --- | --- |
| multiply | 5.9 ns | 1.3 ns |
| divide | 6.0 ns | 2.1 ns |

The second path is three lines for each, so it stays. It was not measured on ARM.

A `Number` cannot be made out of range, even by deserialising one, so arithmetic never has to distrust its operands.

## Reading them

Scripts and spreadsheets write small values as `1e-05`. Going through `f64` would bring back the 715, so the exponent only
moves the point in the digits. My first version padded with as many zeros as the exponent asked for, so that the seven bytes
of `0e32767` cost 32,767 steps. I noticed on rereading; it now stops at nineteen, by which all but zero have overflowed.

## How we know

`crates/language/tests/numbers.rs` compares every operation, and the reading of text, with `num-bigint` on 20,000 cases each.
Uniformly random operands would nearly all overflow, so they are drawn from every order of magnitude, plus the edges.

The example `number_options` has since been deleted. It is at commit `88b231a`.
