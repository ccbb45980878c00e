//! The roles of an account.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(default, deny_unknown_fields)]
pub struct Roles {
    /// May register accounts and, under [`crate::OperatorControls`], freeze them and set roles.
    pub operator: bool,
    /// May announce auctions.
    pub auctioneer: bool,
    /// May issue money, and redeem its own.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub issuer: bool,
    /// May replace a frozen account's keys. Only the genesis file or the validators grant it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub recovery: bool,
    /// May read every account's data.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub auditor: bool,
}

impl Roles {
    pub const NONE: Self =
        Self { operator: false, auctioneer: false, issuer: false, recovery: false, auditor: false };

    /// Returns whether it holds a role that exists only from rules version 4 on.
    pub fn has_added_role(self) -> bool {
        self.issuer || self.recovery || self.auditor
    }
}

/// The released encoding is `operator` and `auctioneer`. The other roles are further bits of the
/// first byte.
impl BorshSerialize for Roles {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = [self.auditor, self.recovery, self.issuer, self.operator];
        let bits = flags.into_iter().fold(0, |bits, flag| bits << 1 | u8::from(flag));
        writer.write_all(&[bits, self.auctioneer.into()])
    }
}

impl BorshDeserialize for Roles {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (bits, auctioneer) = <(u8, bool)>::deserialize_reader(reader)?;
        if bits >= 1 << 4 {
            let message = format!("role bits {bits:#x} include an unknown role");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let [operator, issuer, recovery, auditor] = [0, 1, 2, 3].map(|bit| bits >> bit & 1 == 1);
        Ok(Self { operator, auctioneer, issuer, recovery, auditor })
    }
}
