use std::path::PathBuf;

use anyhow::Result;
use dalton_client::pkcs11::Pkcs11Key;
use dalton_client::{files, find_pkcs11_uri, load_signer};
use dalton_types::{PrivateKey, Signer};
use serde_json::json;

use crate::format::format_path;
use crate::output::Report;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create an Ed25519 key for an account or a validator, readable only by its owner
    Generate {
        /// The key file, or the pkcs11: URI of the key, to create; it must not exist
        #[arg(long, short, value_name = "FILE")]
        output: PathBuf,
    },
    /// Print the address and public key of a key file; share those, and never the file
    Show {
        /// The key file, or a pkcs11: URI
        file: PathBuf,
    },
}

impl Command {
    pub fn run(self) -> Result<Report> {
        let (public_key, path) = match self {
            Self::Generate { output } => match find_pkcs11_uri(&output) {
                Some(uri) => (Pkcs11Key::generate(uri)?.get_public_key(), output),
                None => {
                    let key = PrivateKey::generate();
                    files::save_private_key(&output, &key)?;
                    (key.get_public_key(), output)
                }
            },
            Self::Show { file } => (load_signer(&file, None)?.get_public_key(), file),
        };
        let (address, path) = (public_key.to_address(), format_path(&path));
        let mut report = Report::new("", json!({}));
        report.add_field("Address", &address, "address", &address);
        report.add_field("Public key", public_key, "public_key", public_key);
        report.add_field("Key file", &path, "key_file", &path);
        Ok(report)
    }
}
