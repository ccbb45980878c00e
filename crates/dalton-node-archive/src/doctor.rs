//! Checks of an archive node's files. They change nothing, so the node may run.

use std::sync::Arc;

use dalton_archive::{Archive, ArchiveError};
use dalton_client::tls::{ClientTls, load_acceptor};
use dalton_client::{Client, ClientConfig, files};
use dalton_node_runtime::{
    CertificateCheck, DataCheck, Finding, NodeError, STATUS_TIMEOUT, Severity,
    find_required_release, get_local_address, get_running_release,
};
use dalton_types::{Height, Signer};
use tokio::time::timeout;

use crate::ArchiveConfig;

/// Checks an archive node's TLS certificate for the address that the ledger gives to clients.
pub async fn diagnose_archive(
    config: &ArchiveConfig,
    roots: Option<ClientTls>,
) -> Result<Vec<Finding>, NodeError> {
    let context = Arc::new(files::load_genesis(&config.resolve_path(&config.genesis_file))?.1);
    let key = files::load_private_key(&config.resolve_path(&config.key_file))?.get_public_key();
    let client_config =
        ClientConfig { lookup_timeout: STATUS_TIMEOUT, ..config.load_client_config()? };
    let roots = roots.or_else(|| client_config.tls.clone());
    let client = Client::new(context.clone(), client_config)?;
    // As for the node, the store's proofs have the validators' current addresses. It may be new.
    let open_archive =
        async { Archive::open(config.store.open_store(&config.directory)?, context).await };
    if let Ok(Ok(archive)) = timeout(STATUS_TIMEOUT, open_archive).await {
        let _ =
            client.share_configurations().append_proofs(archive.get_configurations().get_proofs());
    }
    let address = match client.list_archives().await {
        Ok(entries) => (entries.iter().find(|entry| entry.public_key == key))
            .map(|entry| entry.address.clone())
            .ok_or_else(|| format!("the ledger has no archive with the key {key}")),
        Err(error) => Err(format!("cannot read the ledger's archives: {error}")),
    };
    let (Ok(message) | Err(message)) = &address;
    let mut findings =
        vec![Severity::Warning.unless(address.is_ok()).create_finding("registration", message)];
    if let Some(files) = config.resolve_tls_files() {
        load_acceptor(&files.certificate_file, &files.private_key_file)?;
        let local_address = get_local_address(config.client_listen_address).to_string();
        let check = CertificateCheck::new(&files, roots, Vec::from_iter(address), local_address)?;
        findings.extend(check.check_file(&files)?);
        findings.extend(check.check_listener().await);
    }
    Ok(findings)
}

/// Reads the keys, and the configuration proofs and the last block of the store.
pub async fn check_archive_data(config: &ArchiveConfig) -> Result<DataCheck, NodeError> {
    let (_, context) = files::load_genesis(&config.resolve_path(&config.genesis_file))?;
    files::load_private_key(&config.resolve_path(&config.key_file))?;
    config.load_client_config()?;
    let empty_check =
        DataCheck { release: get_running_release(), height: Height(0), replayed_block_count: 0 };
    // The first start creates the store. With a progress file, a missing store is lost or not mounted.
    let is_unstarted = !config.resolve_path(&config.progress_file).exists();
    if is_unstarted && config.store.is_missing_directory(&config.directory) {
        return Ok(empty_check);
    }
    let store = config.store.open_store(&config.directory)?;
    let archive = match Archive::open(store, Arc::new(context)).await {
        Err(ArchiveError::NoArchive(_)) if is_unstarted => return Ok(empty_check),
        result => result?,
    };
    if let Some(release) = find_required_release(archive.get_configurations().get_latest()) {
        return Err(NodeError::ReleaseRequired { release, handover: None });
    }
    Ok(DataCheck { height: archive.get_last_header().height, ..empty_check })
}
