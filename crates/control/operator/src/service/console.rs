//! The web console's files. They are built from `console/src` and committed, so that building poletop needs no Node.

use axum::extract::Path;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};

use super::auth::{Caller, Refusal, refusal};

#[derive(Clone, Copy)]
pub struct ConsoleFile {
    name: &'static str,
    media_type: &'static str,
    pub bytes: &'static [u8],
}

macro_rules! built {
    ($name:literal, $media_type:literal) => {
        ConsoleFile {
            name: $name,
            media_type: $media_type,
            bytes: include_bytes!(concat!("../../../../../console/dist/", $name)),
        }
    };
}

static FILES: [ConsoleFile; 5] = [
    built!("index.html", "text/html"),
    built!("index.css", "text/css"),
    built!("index.js", "text/javascript"),
    built!("editor.js", "text/javascript"),
    built!("icon.svg", "image/svg+xml"),
];

impl ConsoleFile {
    pub fn named(name: &str) -> Option<ConsoleFile> {
        FILES.iter().find(|file| file.name == name).copied()
    }
}

impl IntoResponse for ConsoleFile {
    fn into_response(self) -> Response {
        ([(header::CONTENT_TYPE, self.media_type)], self.bytes).into_response()
    }
}

pub async fn file(_: Caller, Path(name): Path<String>) -> Result<ConsoleFile, Refusal> {
    ConsoleFile::named(&name).ok_or_else(|| refusal(StatusCode::NOT_FOUND, format!("the console has no file {name}")))
}
