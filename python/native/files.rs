//! The files of `dalton_client::files`.

use std::io::{self, ErrorKind};
use std::path::PathBuf;

use dalton_client::approvals::OperationFile;
use dalton_client::files::{self, AnyCertificate, FileError, FileErrorCause};
use dalton_types::PrivateKey;
use pyo3::prelude::*;

use crate::encoding::{format_json, parse_json};
use crate::errors::to_format_error;

fn convert_error(error: FileError) -> PyErr {
    let kind = match &error.cause {
        FileErrorCause::Io(cause) => cause.kind(),
        FileErrorCause::AlreadyExists => ErrorKind::AlreadyExists,
        FileErrorCause::InsecureMode { .. } => ErrorKind::PermissionDenied,
        _ => return to_format_error(error),
    };
    io::Error::new(kind, error.to_string()).into()
}

#[pyfunction]
pub fn load_file(py: Python, type_name: &str, path: PathBuf) -> PyResult<String> {
    let json = py.detach(|| {
        Ok(match type_name {
            "Genesis" => Some(format_json(files::load_genesis(&path)?.0)),
            "OperationFile" => Some(format_json(OperationFile::load(&path)?)),
            "Endpoints" => Some(format_json(files::load_endpoints(&path)?)),
            _ => match (files::load_any_certificate(&path)?, type_name) {
                (AnyCertificate::Transaction(file), "TransactionCertificate") => {
                    Some(format_json(file.certificate))
                }
                (AnyCertificate::Event(file), "EventCertificate") => Some(format_json(file)),
                _ => None,
            },
        })
    });
    let describe_mismatch = || to_format_error(format!("{} holds no {type_name}", path.display()));
    json.map_err(convert_error)?.ok_or_else(describe_mismatch)
}

#[pyfunction]
pub fn save_file(py: Python, type_name: &str, path: PathBuf, json: &str) -> PyResult<()> {
    py.detach(|| {
        let result = match type_name {
            "TransactionCertificate" => files::save_certificate(&path, &parse_json(json)?),
            "OperationFile" => parse_json::<OperationFile>(json)?.save(&path),
            "EventCertificate" => files::save_event_certificate(&path, &parse_json(json)?),
            _ => return Err(to_format_error(format!("{type_name} is not a certificate"))),
        };
        result.map_err(convert_error)
    })
}

/// Returns the seed.
#[pyfunction]
pub fn load_key(path: PathBuf) -> PyResult<[u8; 32]> {
    Ok(*files::load_private_key(&path).map_err(convert_error)?.get_seed())
}

#[pyfunction]
pub fn save_key(py: Python, path: PathBuf, seed: [u8; 32]) -> PyResult<()> {
    py.detach(|| files::save_private_key(&path, &PrivateKey::from_seed(&seed)))
        .map_err(convert_error)
}
