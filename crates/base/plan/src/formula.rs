//! The arithmetic of a rule.

use poletop_number::{Binary, Unary};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Register, Word};

/// None that is decoded is deeper than [`Formula::DEEPEST`], so plain recursion over it is safe.
#[derive(Clone, Debug, PartialEq)]
pub enum Formula {
    Register(Register),
    Literal(Word),
    Unary(Unary, Box<Formula>),
    Binary(Binary, Box<Formula>, Box<Formula>),
}

/// A formula is encoded as a list of these, each operator after its operands, so that decoding needs no recursion.
#[derive(Serialize, Deserialize)]
enum Token {
    Register(Register),
    Literal(Word),
    Unary(Unary),
    Binary(Binary),
}

impl Formula {
    /// The language allows 200 operations, and the compiler makes two of some.
    pub const DEEPEST: usize = 512;

    /// Its operators and operands.
    pub fn size(&self) -> u64 {
        match self {
            Formula::Register(_) | Formula::Literal(_) => 1,
            Formula::Unary(_, operand) => 1 + operand.size(),
            Formula::Binary(_, left, right) => 1 + left.size() + right.size(),
        }
    }

    fn write(&self, tokens: &mut Vec<Token>) {
        let last = match self {
            Formula::Register(register) => Token::Register(*register),
            Formula::Literal(word) => Token::Literal(*word),
            Formula::Unary(op, operand) => {
                operand.write(tokens);
                Token::Unary(*op)
            }
            Formula::Binary(op, left, right) => {
                [left, right].into_iter().for_each(|operand| operand.write(tokens));
                Token::Binary(*op)
            }
        };
        tokens.push(last);
    }

    fn read(tokens: Vec<Token>) -> Option<Formula> {
        // Each with its depth.
        let mut operands: Vec<(Formula, usize)> = Vec::new();
        for token in tokens {
            let (formula, below) = match token {
                Token::Register(register) => (Formula::Register(register), 0),
                Token::Literal(word) => (Formula::Literal(word), 0),
                Token::Unary(op) => operands.pop().map(|(it, depth)| (Formula::Unary(op, it.into()), depth))?,
                Token::Binary(op) => {
                    let ((right, one), (left, other)) = (operands.pop()?, operands.pop()?);
                    (Formula::Binary(op, left.into(), right.into()), one.max(other))
                }
            };
            operands.push((below < Formula::DEEPEST).then_some((formula, below + 1))?);
        }
        operands.pop().filter(|_| operands.is_empty()).map(|(formula, _)| formula)
    }
}

impl Serialize for Formula {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tokens = Vec::new();
        self.write(&mut tokens);
        tokens.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Formula {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Formula, D::Error> {
        Formula::read(Vec::deserialize(deserializer)?).ok_or_else(|| D::Error::custom("a damaged or too deep formula"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_formula_comes_back_exactly_unless_it_is_too_deep() {
        for depth in [1, 2, Formula::DEEPEST, Formula::DEEPEST + 1] {
            let deepen = |it, at| Formula::Binary(Binary::Subtract, Box::new(it), Formula::Register(at as u32).into());
            let formula = (1..depth).fold(Formula::Literal(7), deepen);
            let decoded = postcard::from_bytes(&postcard::to_stdvec(&formula).unwrap()).ok();
            assert_eq!(decoded, (depth <= Formula::DEEPEST).then_some(formula));
        }
    }
}
