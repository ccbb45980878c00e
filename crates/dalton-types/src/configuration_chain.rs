//! The proofs by which anyone follows the configuration from the genesis file.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BlockHeader, CertificateError, CertifiedHeader, ChainContext, Configuration, Digest, Height,
    MAX_APPROVED_ANCESTOR_COUNT,
};

/// Proves to whoever trusts one configuration what the next one is.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct ConfigurationProof {
    /// The last block of the previous configuration.
    pub block: CertifiedHeader,
    pub configuration: Configuration,
}

impl ConfigurationProof {
    /// Returns the context of the new configuration. Its `epoch` is a lower bound, because a chain
    /// recovery skips epochs.
    pub fn verify(&self, previous: &ChainContext) -> Result<ChainContext, CertificateError> {
        self.block.verify(previous)?;
        let (header, configuration) = (&self.block.header, &self.configuration);
        let error = CertificateError::InvalidConfigurationProof(configuration.number);
        // The votes can be for a descendant, so `header` alone could prove an earlier configuration.
        if header.next_configuration_hash != configuration.get_hash()
            || !header.ends_epoch
            || configuration.number != previous.configuration_number + 1
        {
            return Err(error);
        }
        previous.create_successor(header.epoch.get_next(), configuration.clone()).map_err(|_| error)
    }

    /// Returns whether `header` is the last block of the previous configuration or could precede it.
    pub fn covers_header(&self, header: &BlockHeader) -> bool {
        let last = &self.block.header;
        if self.is_recovery() && header.height.add_blocks(1) == last.height {
            return header.get_hash() == last.parent_hash;
        }
        header == last || (header.height < last.height && header.time_ms < last.time_ms)
    }

    /// Returns whether a chain recovery has approved the block, instead of consensus.
    pub fn is_recovery(&self) -> bool {
        self.block.proof.votes.target.view.is_recovery()
    }

    /// Returns whether a recovery may have replaced a committed block at `height` that
    /// [`Self::covers_header`] accepts. Only the hashes of the blocks above it can tell.
    pub fn may_discard_height(&self, height: Height) -> bool {
        let last_height = self.block.header.height;
        let first_height = last_height.subtract_blocks(MAX_APPROVED_ANCESTOR_COUNT as u64);
        self.is_recovery() && (first_height..last_height.subtract_blocks(1)).contains(&height)
    }

    /// Two proofs of one change can differ in their votes.
    fn check_same_change(&self, other: &Self) -> Result<(), CertificateError> {
        let is_same =
            self.block.header == other.block.header && self.configuration == other.configuration;
        let error = CertificateError::ConflictingConfiguration(self.configuration.number);
        is_same.then_some(()).ok_or(error)
    }
}

impl ChainContext {
    /// Returns this genesis context with a checkpoint that also trusts `proofs`, which start at
    /// genesis. Verification from it refuses whatever contradicts them.
    pub fn extend_checkpoint(
        self,
        proofs: &[ConfigurationProof],
    ) -> Result<Self, CertificateError> {
        if proofs.is_empty() {
            return Ok(self);
        }
        let mut chain = ConfigurationChain::new(Arc::new(self.clone()));
        chain.append_proofs(proofs)?;
        chain.append_proofs(self.get_checkpoint_proofs())?;
        Ok(Self { checkpoint: Some(Arc::new(chain)), ..self })
    }

    pub fn get_checkpoint_proofs(&self) -> &[ConfigurationProof] {
        self.checkpoint.as_ref().map_or(&[], |chain| &chain.proofs)
    }
}

/// The genesis configuration and a verified sequence of its successors.
#[derive(Clone, Debug)]
pub struct ConfigurationChain {
    /// By configuration number. Each `epoch` is at most the first of its configuration.
    contexts: Vec<Arc<ChainContext>>,
    /// Element `i` proves configuration `i + 1`.
    proofs: Arc<[ConfigurationProof]>,
}

impl ConfigurationChain {
    /// The chain holds no proof yet, but accepts nothing that contradicts the context's checkpoint.
    pub fn new(genesis_context: Arc<ChainContext>) -> Self {
        Self { contexts: vec![genesis_context], proofs: Arc::default() }
    }

    pub fn get_contexts(&self) -> &[Arc<ChainContext>] {
        &self.contexts
    }

    pub fn get_latest(&self) -> &Arc<ChainContext> {
        self.contexts.last().expect("the chain starts with the genesis context")
    }

    pub fn get_proofs(&self) -> &Arc<[ConfigurationProof]> {
        &self.proofs
    }

    pub fn find_context(&self, hash: Digest) -> Result<&Arc<ChainContext>, CertificateError> {
        let context = self.contexts.iter().rfind(|context| context.configuration_hash == hash);
        context.ok_or(CertificateError::UnknownConfiguration(hash))
    }

    /// Returns the context of `header`, if the block lies within the term of its configuration. The
    /// keys of a retired validator set may have leaked, so it cannot vouch for any other block.
    pub fn find_header_context(
        &self,
        header: &BlockHeader,
    ) -> Result<&Arc<ChainContext>, CertificateError> {
        let context = self.find_context(header.configuration_hash)?;
        self.check_term(context.configuration_number, header).map(|()| context)
    }

    fn check_term(&self, number: u64, header: &BlockHeader) -> Result<(), CertificateError> {
        let trusted_proofs = self.contexts[0].get_checkpoint_proofs();
        let proofs = std::cmp::max_by_key(&*self.proofs, trusted_proofs, |proofs| proofs.len());
        let Some((earlier_proofs, later_proofs)) = proofs.split_at_checked(number as usize) else {
            return Ok(());
        };
        let is_in_term = later_proofs.first().is_none_or(|end| end.covers_header(header))
            && earlier_proofs.last().is_none_or(|start| header.height > start.block.header.height);
        let error = CertificateError::OutsideTerm { height: header.height, number };
        is_in_term.then_some(()).ok_or(error)
    }

    /// Fails if this chain contradicts `proofs`, which start at genesis, or `header`, which the
    /// configuration after them has signed.
    pub fn check_consistency(
        &self,
        proofs: &[ConfigurationProof],
        header: &BlockHeader,
    ) -> Result<(), CertificateError> {
        self.proofs.iter().zip(proofs).try_for_each(|(own, other)| own.check_same_change(other))?;
        self.check_term(proofs.len() as u64, header)
    }

    /// Returns the first of `proofs` whose block differs from that of the own proof, with the latter's index.
    pub fn find_conflict<'a>(
        &self,
        proofs: &'a [ConfigurationProof],
    ) -> Option<(usize, &'a ConfigurationProof)> {
        proofs.iter().find_map(|proof| {
            let index = usize::try_from(proof.configuration.number).ok()?.checked_sub(1)?;
            (self.proofs.get(index)?.block.header != proof.block.header).then_some((index, proof))
        })
    }

    /// Returns the own proof of [`Self::find_conflict`], if `proofs` hold a valid chain recovery in its
    /// place. The keys of a retired configuration can have signed that.
    pub fn find_discarded_proof(
        &self,
        proofs: &[ConfigurationProof],
    ) -> Option<&ConfigurationProof> {
        let (index, proof) = self.find_conflict(proofs)?;
        let (own, context) = (&self.proofs[index], &self.contexts[index]);
        (!own.is_recovery() && proof.is_recovery() && proof.verify(context).is_ok()).then_some(own)
    }

    /// Returns the proofs from genesis to the configuration with `hash`.
    pub fn find_proofs(&self, hash: Digest) -> Result<Arc<[ConfigurationProof]>, CertificateError> {
        let count = self.find_context(hash)?.configuration_number as usize;
        let earlier = self.proofs.get(..count).filter(|_| count < self.proofs.len());
        Ok(earlier.map_or_else(|| Arc::clone(&self.proofs), Arc::from))
    }

    /// Verifies and appends `proofs` up to the first invalid one, skipping those that it has.
    pub fn append_proofs(&mut self, proofs: &[ConfigurationProof]) -> Result<(), CertificateError> {
        let mut all_proofs = self.proofs.to_vec();
        let result = proofs.iter().try_for_each(|proof| {
            if proof.configuration.number > self.get_latest().configuration_number {
                let (verified_proof, context) = self.verify_next_proof(proof)?;
                self.contexts.push(context);
                all_proofs.push(verified_proof);
            }
            Ok(())
        });
        self.proofs = all_proofs.into();
        result
    }

    /// The checkpoint's proof replaces `proof`, whose votes then need no verification.
    fn verify_next_proof(
        &self,
        proof: &ConfigurationProof,
    ) -> Result<(ConfigurationProof, Arc<ChainContext>), CertificateError> {
        let number = self.contexts.len();
        match &self.contexts[0].checkpoint {
            Some(trusted) if number < trusted.contexts.len() => {
                trusted.proofs[number - 1].check_same_change(proof)?;
                Ok((trusted.proofs[number - 1].clone(), trusted.contexts[number].clone()))
            }
            _ => Ok((proof.clone(), Arc::new(proof.verify(self.get_latest())?))),
        }
    }
}
