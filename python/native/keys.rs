//! Signing, and signed transactions.

use std::sync::Arc;

use dalton_client::approvals::{ApprovalError, OperationFile};
use dalton_client::protocol::decode_submission;
use dalton_types::{
    AccountSigner, Digest, Domain, PrivateKey, PublicKey, SignatureScheme, Signer, Timestamp,
    Transaction, TransactionBody, encode,
};
use pyo3::exceptions::PyOSError;
use pyo3::prelude::*;

use crate::encoding::{format_json, parse_json};
use crate::errors::{to_format_error, to_verification_error};
use crate::fork_guard::GuardedKey;
use crate::verifier::Verifier;

#[pyclass(frozen)]
pub struct SigningKey(pub AccountSigner);

impl SigningKey {
    /// Releases the GIL only for a hardware key, because regaining it takes longer than a signature.
    fn run_signing<T: Send>(&self, python: Python<'_>, sign: impl FnOnce() -> T + Send) -> T {
        if self.0.is_blocking() { python.detach(sign) } else { sign() }
    }
}

#[pymethods]
impl SigningKey {
    #[new]
    fn new(seed: [u8; 32]) -> Self {
        let key = Arc::new(PrivateKey::from_seed(&seed));
        Self(AccountSigner { account: key.get_public_key(), key })
    }

    #[staticmethod]
    fn open_pkcs11(python: Python<'_>, uri: &str) -> PyResult<Self> {
        let key = python.detach(|| GuardedKey::open(uri));
        let key = Arc::new(key.map_err(|error| PyOSError::new_err(error.to_string()))?);
        Ok(Self(AccountSigner { account: key.get_public_key(), key }))
    }

    fn with_account(&self, account: [u8; 32]) -> Self {
        Self(AccountSigner { account: PublicKey(account), ..self.0.clone() })
    }

    fn add_approval(
        &self,
        python: Python<'_>,
        file: &str,
        verifier: Option<&Verifier>,
    ) -> PyResult<String> {
        let mut file: OperationFile = parse_json(file)?;
        let trusted = verifier.map(|verifier| &verifier.configurations);
        let result = self.run_signing(python, || file.add_approval(&self.0, trusted));
        result.map_err(|error| match error.downcast::<ApprovalError>() {
            Ok(refusal) => to_format_error(refusal),
            Err(error) => error.into(),
        })?;
        Ok(format_json(file))
    }

    fn get_public_key(&self) -> [u8; 32] {
        self.0.get_public_key().0
    }

    fn sign_data(&self, python: Python<'_>, domain: &[u8], data: &[u8]) -> PyResult<[u8; 64]> {
        let mut domains = [Domain::Transaction, Domain::Vote, Domain::Reply].into_iter();
        let domain = domains.find(|known| known.get_name() == domain).ok_or_else(|| {
            to_format_error(format!("domain {} is unknown", domain.escape_ascii()))
        })?;
        Ok(self
            .run_signing(python, || self.0.try_sign_digest(domain, &Digest::hash_bytes(data)))?
            .0)
    }

    /// Returns the id and the encoding.
    fn sign_body(&self, python: Python<'_>, body: &str) -> PyResult<([u8; 40], Vec<u8>)> {
        let body: TransactionBody = parse_json(body)?;
        if body.sender != self.0.get_account() {
            return Err(to_format_error(format!("key is not that of sender {}", body.sender)));
        }
        let new_keys = body.operation.list_new_keys();
        new_keys.iter().try_for_each(|key| key.check_usable()).map_err(to_format_error)?;
        let transaction = self.run_signing(python, || Transaction::try_sign(&self.0, body))?;
        transaction.check_format(transaction.get_body().chain_id).map_err(to_format_error)?;
        Ok((transaction.get_id().0, encode(&transaction)))
    }
}

/// Returns the id and the body of a well-formed, validly signed transaction.
#[pyfunction]
pub fn decode_transaction(encoding: &[u8]) -> PyResult<([u8; 40], String)> {
    let transaction = decode_submission(encoding).map_err(to_format_error)?;
    let body = transaction.get_body();
    transaction.check_format(body.chain_id).map_err(to_format_error)?;
    if !dalton_types::Ed25519.verify_all(&Vec::from_iter(transaction.iter_signature_checks())) {
        let message = format!("the signature of sender {} is invalid", body.sender);
        return Err(to_verification_error(message));
    }
    Ok((transaction.get_id().0, format_json(body)))
}

/// Returns the encoding of the transaction that executes the proposal of `files` at `time_ms`.
#[pyfunction]
pub fn create_approved_transaction(files: &str, time_ms: u64) -> PyResult<Vec<u8>> {
    let mut files = parse_json::<Vec<OperationFile>>(files)?.into_iter();
    let mut merged = files.next().ok_or_else(|| to_format_error("files is empty"))?;
    files.try_for_each(|file| merged.merge_approvals(file)).map_err(to_format_error)?;
    Ok(encode(&merged.proposal.create_transaction(&merged.approvals, Timestamp(time_ms))))
}

#[pyfunction]
pub fn format_address(public_key: [u8; 32]) -> String {
    PublicKey(public_key).to_address()
}

#[pyfunction]
pub fn parse_address(address: &str) -> PyResult<[u8; 32]> {
    Ok(PublicKey::from_address(address).map_err(to_format_error)?.0)
}
