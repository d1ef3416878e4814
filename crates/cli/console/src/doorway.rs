//! Hands a login link to this machine's browser. Every user can read a program's arguments, so the link goes in a private file.

use std::io::{self, Write};

use tempfile::NamedTempFile;

/// A page that leads to the link, and that is removed when it is dropped.
pub fn to(link: &str) -> io::Result<NamedTempFile> {
    let mut page = tempfile::Builder::new().prefix("poletop-console-").suffix(".html").tempfile()?;
    write!(page, r#"<!doctype html><meta http-equiv="refresh" content="0; url={link}"><a href="{link}">Log in</a>"#)?;
    Ok(page)
}

#[test]
fn only_its_owner_can_read_the_page_that_has_the_login_link() {
    use std::os::unix::fs::PermissionsExt;
    let page = to("http://127.0.0.1:1/#login=secret").unwrap();
    assert!(std::fs::read_to_string(&page).unwrap().contains("url=http://127.0.0.1:1/#login=secret\""));
    assert_eq!(page.as_file().metadata().unwrap().permissions().mode() & 0o77, 0);
}
