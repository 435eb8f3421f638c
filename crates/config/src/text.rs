//! Text files that people write, however their editors save them.

use std::path::Path;
use std::{fs, io};

use crate::Error;

/// Reads UTF-8, or whatever a byte order mark names. Every line then ends with `\n`.
pub fn read_text(path: &Path) -> io::Result<String> {
    let bytes = fs::read(path)?;
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    if is_malformed || text.contains('\0') {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "it is not text; save it as UTF-8"));
    }
    Ok(text.replace("\r\n", "\n").replace('\r', "\n"))
}

/// Reads a file that holds one password.
pub fn read_password(path: &Path) -> Result<String, Error> {
    let text = read_text(path).map_err(|cause| Error::Unreadable { path: path.into(), cause })?;
    let lines: Vec<_> = text.lines().filter(|line| !line.trim().is_empty()).collect();
    let problem = match lines[..] {
        [password] if password.trim() == password => return Ok(password.into()),
        [] => "is empty; put the password in it",
        [_] => {
            "has a space before or after the password; remove it, or use BRAIDSTREAM_PASSWORD if \
             it is part of the password"
        }
        _ => "has several lines; keep only the password",
    };
    Err(Error::PasswordFile { path: path.into(), problem })
}
