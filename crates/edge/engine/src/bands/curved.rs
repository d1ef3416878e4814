//! Hands room back through a product of two values that both move, and through a division by one that does.
//!
//! A slope would not do: at `0 * 0` both slopes are nothing, yet the factors cannot both move freely.

use poletop_plan::{Band, Word};

use super::slack::{ONE, Room, Slack};

pub fn before_product(left: Word, right: Word, slack: Slack) -> [Slack; 2] {
    for_both(slack, |room| of_factors(left as f32, right as f32, room))
}

/// A quotient is the product of its dividend and the divisor's reciprocal.
pub fn before_quotient(dividend: Word, dividend_varies: bool, divisor: Word, slack: Slack) -> [Slack; 2] {
    let (dividend, divisor) = (dividend as f32, divisor as f32);
    if divisor == 0.0 {
        return [Slack::ANY, Slack::NONE];
    }
    if !dividend_varies {
        let Slack { calm, firm } = slack.divided(dividend / ONE);
        return [Slack::ANY, Slack { calm: before_reciprocal(divisor, calm), firm: before_reciprocal(divisor, firm) }];
    }
    for_both(slack, |room| {
        let [dividend, reciprocal] = of_factors(dividend, ONE * ONE / divisor, room);
        [dividend, before_reciprocal(divisor, reciprocal)]
    })
}

/// As in [`Slack::shared`], each operand gets only part of its firm room.
fn for_both(slack: Slack, rooms: impl Fn(Room) -> [Room; 2]) -> [Slack; 2] {
    let (calm, firm, parts) = (rooms(slack.calm), rooms(slack.firm), Band::TOLERANCE as f32);
    [0, 1]
        .map(|at| Slack { calm: calm[at], firm: Room { below: firm[at].below / parts, above: firm[at].above / parts } })
}

/// If the factors move by `dx` and `dy`, the product moves by `y dx + x dy + dx dy`. The first two terms each get half of
/// the room, and both rooms are then shortened until the third fits as well.
fn of_factors(x: f32, y: f32, room: Room) -> [Room; 2] {
    if room == Room::ANY {
        return [Room::ANY; 2];
    }
    let (x, y) = (f64::from(x), f64::from(y));
    let (below, above) = (f64::from(room.below) * f64::from(ONE), f64::from(room.above) * f64::from(ONE));
    let moves = |own: f64, slope: f64| {
        let farthest = own.abs().max(below.min(above).sqrt());
        let [down, up] = if slope < 0.0 { [above, below] } else { [below, above] };
        [-farthest.min(down / 2.0 / slope.abs()), farthest.min(up / 2.0 / slope.abs())]
    };
    let (of_x, of_y) = (moves(x, y), moves(y, x));
    let mut scale = 1f64;
    // A product is farthest out at a corner.
    for (dx, dy) in of_x.into_iter().flat_map(|dx| of_y.map(|dy| (dx, dy))) {
        let (straight, bend) = (y * dx + x * dy, dx * dy);
        let (straight, side) = if bend < 0.0 { (-straight, below) } else { (straight, above) };
        if bend != 0.0 && straight + bend.abs() > side {
            // The root of `bend s² + straight s = side`, in whichever form subtracts no like terms.
            let root = (straight * straight + 4.0 * bend.abs() * side).sqrt();
            let fitting =
                if straight > 0.0 { 2.0 * side / (root + straight) } else { (root - straight) / 2.0 / bend.abs() };
            scale = scale.min(fitting);
        }
    }
    [of_x, of_y].map(|[down, up]| Room { below: (-down * scale) as f32, above: (up * scale) as f32 })
}

/// The room of `divisor`, where `room` is that of its reciprocal. If that is bounded at all, it stays on its side of zero.
fn before_reciprocal(divisor: f32, room: Room) -> Room {
    if room == Room::ANY {
        return room;
    }
    let (size, reciprocal) = (divisor.abs(), ONE * ONE / divisor.abs());
    let [shrinks, grows] = if divisor < 0.0 { [room.above, room.below] } else { [room.below, room.above] };
    let inward = size / (1.0 + reciprocal / grows);
    let outward = if shrinks < reciprocal { size * shrinks / (reciprocal - shrinks) } else { f32::INFINITY };
    if divisor < 0.0 { Room { below: outward, above: inward } } else { Room { below: inward, above: outward } }
}
