//! Keeps the changes of configuration that a client has verified, for its later runs.

use std::path::PathBuf;

use dalton_types::{ChainContext, ChainId, ConfigurationProof};
use serde::{Deserialize, Serialize};

use crate::files::{FileError, FileErrorCause, PUBLIC_MODE, load_json, name_file, save_json};

const PROOF_FILE_VERSION: u8 = 1;
const FILE_KIND: &str = "stored checkpoint";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ProofFile {
    version: u8,
    proof: ConfigurationProof,
}

fn add_remedy(cause: impl ToString) -> FileErrorCause {
    FileErrorCause::StoredCheckpoint(cause.to_string())
}

/// A directory with one immutable file per chain and change, so that processes can share it.
#[derive(Clone, Debug)]
pub struct CheckpointStore(pub PathBuf);

impl CheckpointStore {
    /// Returns `dalton/checkpoints` in `XDG_STATE_HOME`, which defaults to `~/.local/state`.
    pub fn find_default() -> Option<Self> {
        let configured = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from);
        let state_directory = configured
            .filter(|path| path.is_absolute())
            .or_else(|| Some(std::env::home_dir()?.join(".local/state")))?;
        Some(Self(state_directory.join("dalton/checkpoints")))
    }

    pub(crate) fn get_directory(&self, chain_id: ChainId) -> PathBuf {
        self.0.join(chain_id.to_string())
    }

    fn get_path(&self, chain_id: ChainId, number: u64) -> PathBuf {
        self.get_directory(chain_id).join(format!("{number}.json"))
    }

    /// Returns `genesis_context` with a checkpoint that includes the stored proofs.
    pub fn extend_context(&self, genesis_context: ChainContext) -> Result<ChainContext, FileError> {
        let chain_id = genesis_context.chain_id;
        let mut proofs = Vec::new();
        for path in (1..).map(|number| self.get_path(chain_id, number)).take_while(|it| it.exists())
        {
            let file: ProofFile = name_file(FILE_KIND, &path, || {
                load_json(&path, PROOF_FILE_VERSION).map_err(add_remedy)
            })?;
            proofs.push(file.proof);
        }
        name_file(FILE_KIND, &self.get_directory(chain_id), || {
            genesis_context.extend_checkpoint(&proofs).map_err(add_remedy)
        })
    }

    /// `proofs` must be verified.
    pub(crate) fn save_proofs(
        &self,
        chain_id: ChainId,
        proofs: &[ConfigurationProof],
    ) -> Result<(), FileError> {
        proofs.iter().try_for_each(|proof| {
            let path = self.get_path(chain_id, proof.configuration.number);
            if path.exists() {
                return Ok(());
            }
            name_file(FILE_KIND, &path, || {
                std::fs::create_dir_all(self.get_directory(chain_id))?;
                let file = ProofFile { version: PROOF_FILE_VERSION, proof: proof.clone() };
                match save_json(&path, PUBLIC_MODE, &file) {
                    Err(FileErrorCause::AlreadyExists) => Ok(()),
                    result => result,
                }
            })
        })
    }
}
