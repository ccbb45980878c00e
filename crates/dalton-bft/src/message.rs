//! The messages of a view change.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_replica::{NewViewContent, Status};
use dalton_types::{
    ChainContext, Phase, QuorumCertificate, Signature, ValidatorIndex, View, VoteTarget,
};

/// `dalton_consensus::Message` has the encoding of each.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    Status(Status),
    Certificate(Arc<QuorumCertificate>),
    NewView(Box<NewView>),
    StartView(Arc<StartView>),
}

/// To the leader of `view`, on entering it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewView {
    pub view: View,
    pub highest_certificate: Option<Arc<QuorumCertificate>>,
    pub signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewViewSignature {
    pub validator: ValidatorIndex,
    pub highest_target: Option<VoteTarget>,
    pub signature: Signature,
}

/// The leader's proof that its view starts at or above every block that may have committed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StartView {
    pub view: View,
    /// A quorum, in ascending order of validator. View 1 needs none: nobody votes before it.
    /// Nor does an epoch's first view, for validators that have no certificate.
    pub new_views: Vec<NewViewSignature>,
    /// The prepare certificate of the start block; `None` to start from the epoch's first parent.
    pub certificate: Option<Arc<QuorumCertificate>>,
}

impl StartView {
    pub fn is_justified(&self, context: &ChainContext) -> bool {
        let start_target = self.certificate.as_ref().map(|certificate| certificate.target);
        let signed_messages = self.new_views.iter().map(|new_view| {
            let NewViewSignature { validator, highest_target, signature } = *new_view;
            (
                validator,
                NewViewContent { epoch: context.epoch, view: self.view, highest_target },
                signature,
            )
        });
        self.new_views.iter().all(|new_view| new_view.highest_target <= start_target)
            && (self.view == View(1) || context.verify_quorum(signed_messages).is_ok())
            && self
                .certificate
                .as_ref()
                .is_none_or(|certificate| can_start_view(context, certificate, self.view))
    }
}

/// Returns whether `certificate` is a valid prepare certificate from before `view`.
pub(crate) fn can_start_view(
    context: &ChainContext,
    certificate: &QuorumCertificate,
    view: View,
) -> bool {
    certificate.phase == Phase::Prepare
        && certificate.target.epoch == context.epoch
        && certificate.target.view < view
        && certificate.verify(context).is_ok()
}
