//! The operators of the rule language. Programs and plans both name them.

use serde::{Deserialize, Serialize};

/// A test between two values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Compare {
    Eq,
    Ne,
    Lt,
    Le,
    Gt,
    Ge,
}

/// A function of one number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Unary {
    Negate,
    Abs,
    Sqrt,
    Floor,
}

/// A function of two numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Binary {
    Add,
    Subtract,
    Multiply,
    Divide,
    Min,
    Max,
    Mod,
    /// The left value, or a fault if it is below the right. With `NotAbove` it holds a value to its declared range.
    NotBelow,
    /// The left value, or a fault if it is above the right.
    NotAbove,
}
