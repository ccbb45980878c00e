//! Verifying certificates offline.

use std::sync::Arc;

use dalton_client::SharedConfigurations;
use dalton_types::{
    CertifiedHeader, ChainContext, ConfigurationProof, EventCertificate, Genesis,
    TransactionCertificate,
};
use pyo3::prelude::*;

use crate::encoding::{format_json, parse_json};
use crate::errors::{to_format_error, to_verification_error};

pub fn create_context(genesis: &str) -> PyResult<Arc<ChainContext>> {
    parse_json::<Genesis>(genesis)?.create_context().map(Arc::new).map_err(to_format_error)
}

#[pyclass(frozen)]
pub struct Verifier {
    pub genesis_context: Arc<ChainContext>,
    pub configurations: SharedConfigurations,
}

#[pymethods]
impl Verifier {
    #[new]
    fn new(genesis: &str) -> PyResult<Self> {
        let genesis_context = create_context(genesis)?;
        let configurations = SharedConfigurations::new(genesis_context.clone());
        Ok(Self { genesis_context, configurations })
    }

    fn get_chain_id(&self) -> [u8; 32] {
        self.genesis_context.chain_id.0
    }

    fn get_configuration(&self) -> String {
        format_json(self.configurations.get_latest().get_configuration())
    }

    fn verify_transaction(&self, certificate: &str) -> PyResult<()> {
        let certificate: TransactionCertificate = parse_json(certificate)?;
        certificate.verify(&self.genesis_context).map_err(to_verification_error)?;
        self.check_term(&certificate.configurations, &certificate.block)
    }

    fn verify_event(&self, certificate: &str) -> PyResult<()> {
        let certificate: EventCertificate = parse_json(certificate)?;
        certificate.verify(&self.genesis_context).map_err(to_verification_error)?;
        self.check_term(&certificate.configurations, &certificate.block)
    }
}

impl Verifier {
    /// Refuses a block that contradicts a configuration proof verified earlier.
    fn check_term(&self, proofs: &[ConfigurationProof], block: &CertifiedHeader) -> PyResult<()> {
        self.configurations.append_proofs(proofs).map_err(to_verification_error)?;
        let chain = self.configurations.get_chain();
        chain.check_consistency(proofs, &block.header).map_err(to_verification_error)
    }
}
