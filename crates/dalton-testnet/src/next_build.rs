//! A second build for tests of upgrades, without a second compilation.

use std::fs;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use dalton_types::Release;

/// Copies the binary `source` to `target`, with the next minor release and the next peer protocol
/// version in their stamps. The two binaries cannot connect. Returns the release of `target`.
pub fn create_next_build(source: &Path, target: &Path) -> io::Result<Release> {
    let mut content = fs::read(source)?;
    let release = edit_stamp(&mut content, "release", |text| {
        let Release([major, minor, patch]) = text.parse().ok()?;
        Some(Release([major, minor + 1, patch]))
    })?;
    edit_stamp(&mut content, "peer protocol", |text| {
        let version = text.split_once('-')?.1.parse::<u8>().ok()? + 1;
        Some(format!("{version}-{version}"))
    })?;
    fs::write(target, content)?;
    fs::set_permissions(target, fs::Permissions::from_mode(0o755))?;
    Ok(release)
}

/// A stamp is `dalton NAME stamp VALUE;`, with spaces before the semicolon for a longer value.
fn edit_stamp<T: ToString>(
    content: &mut [u8],
    name: &str,
    edit_value: impl FnOnce(&str) -> Option<T>,
) -> io::Result<T> {
    // As a constant, the prefix would also be in the binary that calls this.
    let prefix = format!("dalton {} stamp ", std::hint::black_box(name));
    let replace_value = || {
        let start = memchr::memmem::find(content, prefix.as_bytes())? + prefix.len();
        let length = memchr::memchr(b';', &content[start..])?;
        let field = &mut content[start..start + length];
        let value = edit_value(str::from_utf8(field).ok()?.trim_end())?;
        let text = format!("{:length$}", value.to_string());
        (text.len() == length).then(|| field.copy_from_slice(text.as_bytes())).and(Some(value))
    };
    replace_value().ok_or_else(|| io::Error::other(format!("the binary has no valid {name} stamp")))
}
