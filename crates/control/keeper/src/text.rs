//! Making text that an operator supplied fit to keep and to show.

/// Escapes whatever could start a new line, move a terminal's cursor or reverse the direction of writing. For example, a
/// line break becomes `\n`, and the escape character `\u{1b}`.
pub fn printable(text: &str) -> String {
    let is_layout = |it| matches!(it, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}' | '\u{200e}' | '\u{200f}');
    let mut shown = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() || is_layout(character) {
            shown.extend(character.escape_default());
        } else {
            shown.push(character);
        }
    }
    shown
}

/// At most so many bytes of the text, and then dots if there was more.
pub fn shortened(text: &str, bytes: usize) -> String {
    if text.len() <= bytes { text.to_owned() } else { format!("{}...", &text[..text.floor_char_boundary(bytes)]) }
}
