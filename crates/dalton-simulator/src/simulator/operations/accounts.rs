//! The load's accounts, and the operations on keys, roles, money and archives.

use dalton_types::{
    AccountKey, Digest, ExposureLimitChange, GenesisAccount, HeightRange, KeyLimits,
    KeyLimitsChange, Operation, PrivateKey, PublicKey, Roles, Scopes, Signer, StoreId,
};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Draw, OperationLoad};

const MEMBER_COUNT: usize = 6;
/// A few awards or transfers exhaust it, so that bids are unfunded and loans default.
pub(super) const MEMBER_BALANCE_CENTS: u64 = 10_000;
const ADMINISTRATOR_BALANCE_CENTS: u64 = 100_000_000_000;
const MEMBER_ROLES: Roles = Roles { auctioneer: true, ..Roles::NONE };

pub(super) struct Member {
    /// It only seals bids.
    pub private_key: PrivateKey,
    pub public_key: PublicKey,
}

pub(super) fn derive_administrator(seed: u64) -> PublicKey {
    PublicKey(Digest::hash_value(&("administrator", seed)).0)
}

pub(super) fn derive_members(seed: u64) -> Vec<Member> {
    let derive_member = |index| {
        let private_key = PrivateKey::from_seed(&Digest::hash_value(&("member", seed, index)).0);
        Member { public_key: private_key.get_public_key(), private_key }
    };
    (0..MEMBER_COUNT).map(derive_member).collect()
}

pub fn list_genesis_accounts(seed: u64) -> impl Iterator<Item = GenesisAccount> {
    let administrator = GenesisAccount {
        public_key: derive_administrator(seed),
        balance_cents: ADMINISTRATOR_BALANCE_CENTS,
        roles: Roles {
            operator: true,
            auctioneer: true,
            issuer: true,
            recovery: true,
            ..Roles::NONE
        },
    };
    let members = derive_members(seed).into_iter().map(|Member { public_key, .. }| {
        GenesisAccount { public_key, balance_cents: MEMBER_BALANCE_CENTS, roles: MEMBER_ROLES }
    });
    members.chain([administrator])
}

impl OperationLoad {
    pub(super) fn draw_account_operation(&mut self) -> Option<Draw> {
        let (account, other, new_key) = (self.draw_member(), self.draw_member(), self.draw_key());
        let profile = self.observer.find_profile(&account)?;
        let rng = &mut self.rng;
        let old_key = profile.keys.choose(rng)?.public_key;
        let amount_cents = rng.random_range(1..MEMBER_BALANCE_CENTS);
        // Some references repeat.
        let reference = format!("payment {}", rng.random_range(0..50));
        let from_administrator = |operation| (self.administrator, operation);
        Some(match rng.random_range(0..16) {
            0..6 if profile.is_frozen => {
                let cancels_recovery = rng.random();
                from_administrator(Operation::UnfreezeAccount { account, cancels_recovery })
            }
            6..9 if profile.is_frozen => {
                from_administrator(Operation::RecoverAccount { account, public_key: new_key })
            }
            0 => from_administrator(Operation::FreezeAccount { account }),
            1..4 => {
                let scopes = Scopes {
                    bid: true,
                    auction: rng.random(),
                    repay: rng.random(),
                    read: rng.random(),
                    daily_transfer_limit_cents: rng.random::<bool>().then_some(amount_cents),
                    counterparties: Vec::from_iter(rng.random_bool(0.3).then_some(other)),
                };
                let scopes = rng.random::<bool>().then_some(scopes);
                (account, Operation::AddKey { key: AccountKey { public_key: new_key, scopes } })
            }
            4 => (account, Operation::RemoveKey { public_key: old_key }),
            5 => (account, Operation::RotateKey { old_key, new_key }),
            6 => (account, Operation::SetThreshold { threshold: rng.random_range(1..=3) }),
            7 | 8 => {
                (account, Operation::Transfer { recipient: other, amount_cents, memo: vec![] })
            }
            9 => from_administrator(Operation::RegisterAccount {
                public_key: new_key,
                roles: MEMBER_ROLES,
            }),
            10 => {
                let (auctioneer, auditor) = (rng.random_bool(0.8), rng.random());
                let roles = Roles { auctioneer, auditor, ..Roles::NONE };
                from_administrator(Operation::SetRoles { account, roles })
            }
            11 => from_administrator(Operation::SetAccountName { account, name: reference }),
            12 => from_administrator(Operation::IssueMoney {
                recipient: account,
                amount_cents,
                reference,
            }),
            13 => from_administrator(Operation::RedeemMoney { amount_cents, reference }),
            _ => return self.draw_confirmation(),
        })
    }

    /// Each bound excludes some of the load's bids and auctions.
    pub(super) fn draw_limits(&mut self) -> Option<Draw> {
        let (account, auctioneer) = (self.draw_member(), self.draw_member());
        let (profile, rng) = (self.observer.find_profile(&account)?, &mut self.rng);
        let limits = KeyLimits {
            max_total_cents: Some(rng.random_range(0..2 * MEMBER_BALANCE_CENTS)),
            min_lending_rate_ppm: rng.random_range(41_980..42_030),
            max_borrowing_rate_ppm: rng.random_range(42_010..42_060),
            max_term_ms: rng.random_range(4000..12_000),
            accepts_any_rate: rng.random_bool(0.8),
        };
        let public_key = profile.keys.choose(rng)?.public_key;
        let keys =
            vec![KeyLimitsChange { public_key, limits: rng.random::<bool>().then_some(limits) }];
        let limit_cents = rng.random_bool(0.8).then(|| rng.random_range(0..MEMBER_BALANCE_CENTS));
        let exposures = vec![ExposureLimitChange { auctioneer, limit_cents }];
        Some((account, Operation::SetLimits { keys, exposures }))
    }

    fn draw_confirmation(&mut self) -> Option<Draw> {
        let ledger = &self.observer.ledger;
        let archive = ledger.list_archives().choose(&mut self.rng)?.public_key;
        let (store_id, height) = (StoreId(*archive.0.first_chunk()?), ledger.get_height());
        let ranges = vec![HeightRange { first_height: height, last_height: height }];
        let operation = match self.rng.random_range(0..3) {
            0 => Operation::ConfirmArchive { store_id, height },
            1 => Operation::ConfirmArchiveRanges { store_id, height, ranges },
            _ => {
                let index_roots = vec![Digest(self.rng.random())];
                Operation::ConfirmArchiveIndexes { store_id, height, ranges, index_roots }
            }
        };
        Some((archive, operation))
    }
}
