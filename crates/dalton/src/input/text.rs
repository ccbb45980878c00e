//! Text files: UTF-8, or UTF-16 with a byte order mark. Any other format is named and refused.

use std::path::Path;

use anyhow::{Result, bail};
use chardetng::{EncodingDetector, Iso2022JpDetection, Utf8Detection};

const MAX_TEXT_BYTES: u64 = 64 << 20;

pub fn read_table_text(path: &Path) -> Result<String> {
    read_text(path, "\"CSV UTF-8\", with File > Save As in the spreadsheet program")
}

/// The error tells the user to save the file as `expected_format`.
pub fn read_text(path: &Path, expected_format: &str) -> Result<String> {
    let bytes = super::read_bytes(path, MAX_TEXT_BYTES)?;
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    if is_malformed || text.contains('\0') {
        bail!("it is {}; save it as {expected_format}", describe_format(&bytes));
    }
    Ok(text.into_owned())
}

fn describe_format(bytes: &[u8]) -> String {
    match bytes {
        [b'P', b'K', 3, 4, ..] => "an .xlsx or .ods workbook, or another ZIP file".to_owned(),
        [0xd0, 0xcf, 0x11, 0xe0, ..] => "an .xls workbook, or an encrypted .xlsx one".to_owned(),
        _ if bytes.contains(&0) => "binary, UTF-32, or UTF-16 without a byte order mark".to_owned(),
        _ => {
            let mut detector = EncodingDetector::new(Iso2022JpDetection::Deny);
            detector.feed(bytes, true);
            let encoding = detector.guess(None, Utf8Detection::Deny).name();
            let valid_prefix = &bytes[..encoding_rs::Encoding::utf8_valid_up_to(bytes)];
            let line = valid_prefix.split(|&byte| byte == b'\n').count();
            format!("probably {encoding} text, since line {line} is not UTF-8")
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_content(bytes: &[u8]) -> Result<String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        read_table_text(file.path())
    }

    #[test]
    fn byte_order_marks_select_the_encoding() {
        for bytes in [&b"\xef\xbb\xbf\xc3\xbc"[..], b"\xff\xfe\xfc\0", b"\xfe\xff\0\xfc"] {
            assert_eq!(read_content(bytes).unwrap(), "ü");
        }
    }

    #[test]
    fn other_formats_are_named_with_the_way_to_save_them() {
        for (bytes, expected_cause) in [
            (
                &b"bid_id;Amount;Rate;Comment\r\n1;150000;4,20%;M\xfcller\r\n"[..],
                "windows-1252 text, since line 2",
            ),
            (b"PK\x03\x04\x14\0\x06\0", ".xlsx"),
            (b"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1", "an .xls workbook"),
            (b"r\0a\0t\0e\0", "UTF-16 without a byte order mark"),
        ] {
            let message = read_content(bytes).unwrap_err().to_string();
            assert!(message.contains(expected_cause) && message.contains("CSV UTF-8"), "{message}");
        }
    }
}
