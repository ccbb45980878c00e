//! Following configurations from genesis.

use std::sync::Arc;

use dalton_types::*;

use crate::samples::create_chain;

#[test]
fn a_proof_must_be_certified_by_the_previous_configuration_and_lead_to_the_next() {
    let chain = create_chain();
    let certify = |header: &BlockHeader, descendants: Vec<BlockHeader>, signer_count| {
        let signed = descendants.last().unwrap_or(header);
        let votes = chain.sign_quorum(
            Phase::Commit,
            signed,
            View(1),
            (0..signer_count).map(ValidatorIndex),
        );
        CertifiedHeader {
            header: header.clone(),
            proof: CommitProof { descendants, votes: Arc::new(votes) },
        }
    };
    let create_child = |parent: &BlockHeader, next: &Configuration| BlockHeader {
        configuration_hash: parent.next_configuration_hash,
        next_configuration_hash: next.get_hash(),
        ends_epoch: true,
        ..chain.commit_block(parent, Vec::new()).record.header
    };
    let [first, second] =
        [1, 2].map(|number| Configuration { number, ..chain.context.get_configuration() });
    let first_header = create_child(&chain.context.genesis_header, &first);
    let second_header = create_child(&first_header, &second);
    let create_proof = |block, configuration: &Configuration| ConfigurationProof {
        block,
        configuration: configuration.clone(),
    };
    let proofs = [
        create_proof(certify(&first_header, Vec::new(), 3), &first),
        create_proof(certify(&second_header, Vec::new(), 3), &second),
    ];

    let mut configurations = ConfigurationChain::new(chain.context.clone());
    let mut forged = first.clone();
    forged.validators.truncate(1);
    for invalid in [
        proofs[1].clone(),
        create_proof(
            certify(&BlockHeader { ends_epoch: false, ..first_header.clone() }, Vec::new(), 3),
            &first,
        ),
        create_proof(certify(&first_header, Vec::new(), 2), &first),
        create_proof(proofs[0].block.clone(), &forged),
    ] {
        assert!(configurations.append_proofs(&[invalid]).is_err());
    }
    configurations.append_proofs(&proofs).unwrap();
    assert_eq!(configurations.find_proofs(first.get_hash()).unwrap()[..], proofs[..1]);

    // The current validators' votes for a descendant must not bring an old configuration back.
    let descendants = vec![second_header.clone(), create_child(&second_header, &second)];
    let rollback = create_proof(certify(&first_header, descendants, 3), &first);
    assert_eq!(
        rollback.verify(configurations.get_latest()),
        Err(CertificateError::InvalidConfigurationProof(1))
    );
}
