//! Audit files and certificates of ledger events.

use std::sync::{Arc, LazyLock};

use dalton_audit::{Audit, AuditFile};
use dalton_types::{ChainContext, ConfigurationChain, EventCertificate, Genesis};
use serde_json::Value;

use crate::signatures::ForgeableScheme;

static VECTORS: LazyLock<Value> = LazyLock::new(|| {
    serde_json::from_str(include_str!("../../dalton-audit/tests/vectors.json")).unwrap()
});

/// Accepts forged signatures.
static CONTEXT: LazyLock<Arc<ChainContext>> = LazyLock::new(|| {
    let genesis: Genesis = serde_json::from_value(VECTORS["genesis"].clone()).unwrap();
    let scheme = Arc::new(ForgeableScheme::default());
    Arc::new(ChainContext { scheme, ..genesis.create_context().unwrap() })
});

static TRUE_AUDIT: LazyLock<Audit> =
    LazyLock::new(|| get_audit_file().verify(CONTEXT.clone()).unwrap());

pub fn get_audit_file() -> AuditFile {
    AuditFile::from_bytes(&hex::decode(VECTORS["audit_file"].as_str().unwrap()).unwrap()).unwrap()
}

pub fn create_files() -> Vec<Vec<u8>> {
    let certificates = VECTORS["certificates"].as_array().unwrap().iter();
    let certificates = certificates.map(|vector| vector["json"].to_string().into_bytes());
    let released = get_audit_file();
    let chain = ConfigurationChain::new(CONTEXT.clone());
    let current = AuditFile::new(&chain, released.auction_id, released.blocks.clone()).unwrap();
    certificates.chain([released.to_bytes(), current.to_bytes()]).collect()
}

pub fn check_file(input: &[u8]) {
    if let Ok(certificate) = serde_json::from_slice::<EventCertificate>(input) {
        let _ = certificate.verify(&CONTEXT);
    }
    let Ok(file) = AuditFile::from_bytes(input) else { return };
    assert_eq!(file.to_bytes(), input);
    // Signatures can be forged here, but the result's hash of the events cannot.
    if let Ok(audit) = file.verify(CONTEXT.clone())
        && audit.auction == TRUE_AUDIT.auction
    {
        let list_outcomes = |audit: &Audit| -> Vec<_> {
            audit
                .book
                .iter()
                .map(|entry| (entry.recorded.entry.id, entry.outcome.clone()))
                .collect()
        };
        assert_eq!(list_outcomes(&audit), list_outcomes(&TRUE_AUDIT));
    }
}
