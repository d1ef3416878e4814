//! A period as the releases up to a79917ef encoded it, in their gateways' pages and their historians' files. It uses none of today's types.

/// Its number, start and length, its inputs, outputs and calendar, and whether it was cut off.
type Period = (u32, i64, u32, Vec<Input>, Vec<Output>, Option<[i64; 2]>, bool);
type Input = (u32, u32, bool, Vec<Spread>, Option<Vec<i64>>);
type Output = (u32, Spread, (i64, u32), [u32; 5]);
type Spread = [i64; 3];

/// Gives it no overrides, and the revision 0 if it has none.
pub fn migrate(bytes: &[u8]) -> Option<Vec<u8>> {
    let (period, rest) = postcard::take_from_bytes::<Period>(bytes).ok()?;
    let revision: u64 = if rest.is_empty() { 0 } else { postcard::from_bytes(rest).ok()? };
    postcard::to_stdvec(&(period, revision, Vec::<()>::new(), Vec::<()>::new())).ok()
}
