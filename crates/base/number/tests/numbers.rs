//! Numbers against arithmetic on integers of any size.

use num_bigint::BigInt;
use poletop_number::{Fault, Number};
use proptest::prelude::*;

const SCALE: i64 = 1_000_000;
const LIMIT: i64 = SCALE * 1_000_000_000_000;

/// Of every order of magnitude, so that products fall on both sides of 64 bits and of the limit.
fn number() -> impl Strategy<Value = Number> {
    let any_size = (1 - LIMIT..LIMIT, 0..60).prop_map(|(millionths, shift)| millionths >> shift);
    let edges = proptest::sample::select(vec![0, 1, -1, SCALE, -SCALE, LIMIT - 1, 1 - LIMIT, LIMIT / 2, SCALE * SCALE]);
    prop_oneof![4 => any_size, 1 => edges].prop_map(|millionths| Number::try_from(millionths).unwrap())
}

fn big(number: Number) -> BigInt {
    number.millionths().into()
}

fn in_range(millionths: BigInt) -> Result<BigInt, Fault> {
    if millionths.magnitude() < BigInt::from(LIMIT).magnitude() { Ok(millionths) } else { Err(Fault::OutOfRange) }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    // Division of big integers cuts toward zero, as the language does.
    #[test]
    fn arithmetic_is_exact(a in number(), b in number()) {
        prop_assert_eq!(a.plus(b).map(big), in_range(big(a) + big(b)));
        prop_assert_eq!(a.minus(b).map(big), in_range(big(a) - big(b)));
        prop_assert_eq!(a.times(b).map(big), in_range(big(a) * big(b) / SCALE));
        let quotient = (big(a) * SCALE).checked_div(&big(b)).ok_or(Fault::DivisionByZero);
        prop_assert_eq!(a.divided_by(b).map(big), quotient.and_then(in_range));
    }

    #[test]
    fn a_root_is_cut_off(a in number()) {
        let expected = if a < Number::ZERO { Err(Fault::NegativeRoot) } else { Ok((big(a) * SCALE).sqrt()) };
        prop_assert_eq!(a.sqrt().map(big), expected);
    }

    #[test]
    fn what_is_printed_reads_back(a in number()) {
        prop_assert_eq!(a.to_string().parse(), Ok(a));
    }

    #[test]
    fn text_is_read_exactly(sign in "[-+]?", whole in "[0-9]{1,15}", fraction in "[0-9]{0,25}", exponent in -40..40) {
        let digits: BigInt = format!("{sign}{whole}{fraction}").parse().unwrap();
        let ten = BigInt::from(10);
        let millionths = digits * ten.pow((46 + exponent) as u32) / ten.pow(40 + fraction.len() as u32);
        let read = format!("{sign}{whole}.{fraction}e{exponent}").parse::<Number>();
        prop_assert_eq!(read.map(big).ok(), in_range(millionths).ok());
    }
}

#[test]
fn only_plain_decimals_are_numbers() {
    for text in ["", "-", ".", "1,5", "1.2.3", "--1", "1e", "e1", "1e1.5", "NaN", "inf", "0x10", "1_000", "5 kW", "٣"]
    {
        assert_eq!(text.parse::<Number>(), Err("not a number"), "{text:?}");
    }
    for (text, shown) in
        [("-0.0000019", "-0.000001"), ("-.0000001", "0.000000"), ("5.", "5.000000"), ("0e999", "0.000000")]
    {
        assert_eq!(text.parse::<Number>().unwrap().to_string(), shown);
    }
}

proptest! {
    #[test]
    fn fifteen_digits_survive_a_float(digits in -999_999_999_999_999..=999_999_999_999_999i64, places in 3..=6) {
        let text = format!("{digits}e-{places}");
        let (number, float) = (text.parse::<Number>().unwrap(), text.parse::<f64>().unwrap());
        prop_assert_eq!(number.to_f64(), float);
        prop_assert_eq!(Number::from_f64(float), number);
    }
}
