//! Seeded histories of key changes, controls, payments, forged copies and replays.

use std::collections::{HashSet, VecDeque};

use dalton_types::*;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::model::{DAY_MS, Executions, Model};
use crate::fixture::*;

struct Generator {
    rng: StdRng,
    keys: [PublicKey; 7],
    fixture: Fixture,
    model: Model,
    sent: Vec<Transaction>,
}

impl Generator {
    fn draw_operation(&mut self) -> Operation {
        let (rng, keys) = (&mut self.rng, &self.keys);
        let [public_key, new_key] = [(); 2].map(|()| *keys.choose(rng).unwrap());
        let account = keys[*[0, 1, 1, 1, 1, 2, 3, GENESIS_ACCOUNT_COUNT].choose(rng).unwrap()];
        let amount_cents = *[0, 1, 40, 100, 700_000, 1 << 63].choose(rng).unwrap();
        let reference =
            format!("{} {}", ["wire", "WIRE"].choose(rng).unwrap(), rng.random_range(0..30));
        match rng.random_range(0..20) {
            0..3 => {
                let scopes = Scopes {
                    repay: rng.random(),
                    read: rng.random(),
                    daily_transfer_limit_cents: rng.random_bool(0.8).then_some(100),
                    counterparties: Vec::from_iter(rng.random_bool(0.3).then_some(account)),
                    ..Scopes::default()
                };
                Operation::AddKey {
                    key: AccountKey { public_key, scopes: rng.random_bool(0.5).then_some(scopes) },
                }
            }
            3 => Operation::RemoveKey { public_key },
            4 => Operation::RotateKey { old_key: public_key, new_key },
            5 => Operation::SetThreshold { threshold: rng.random_range(0..4) },
            6 => Operation::FreezeAccount { account },
            7 | 8 => Operation::UnfreezeAccount { account, cancels_recovery: rng.random_bool(0.2) },
            9 => {
                let [operator, auctioneer, issuer, recovery, auditor] = rng.random();
                Operation::SetRoles {
                    account,
                    roles: Roles { operator, auctioneer, issuer, recovery, auditor },
                }
            }
            10 | 11 => Operation::RecoverAccount { account, public_key },
            12 => Operation::IssueMoney { recipient: account, amount_cents, reference },
            13 => Operation::RedeemMoney { amount_cents, reference },
            14 => Operation::RepayLoan {
                loan_id: LoanId { auction_id: AuctionId::ZERO, index: 0 },
                principal_cents: None,
            },
            _ => Operation::Transfer { recipient: account, amount_cents, memo: Vec::new() },
        }
    }

    /// Half of the draws are a threshold of owners.
    fn draw_signers(&mut self, sender: &PublicKey) -> Vec<PublicKey> {
        let (account, mut keys) = (&self.model.accounts[sender], self.keys.to_vec());
        keys.shuffle(&mut self.rng);
        if self.rng.random() {
            keys.retain(|key| account.keys.get(key) == Some(&None));
            keys.truncate(account.threshold);
        } else {
            keys.truncate(*[1, 1, 1, 2, 3].choose(&mut self.rng).unwrap());
        }
        keys
    }

    /// A third of the draws repeat an earlier body or proposal, with new signers.
    fn draw_transaction(&mut self, time_ms: Timestamp) -> Transaction {
        let (operation, sender) =
            (self.draw_operation(), self.keys[*[0, 0, 0, 1, 2, 3].choose(&mut self.rng).unwrap()]);
        let fresh = self.fixture.create_transaction(sender, time_ms.add_ms(60_000), operation);
        let mut body =
            TransactionBody { version: self.rng.random_range(1..=3), ..fresh.get_body().clone() };
        let mut expiry_ms =
            time_ms.add_ms(*[1000, DAY_MS, DAY_MS, 2 * DAY_MS].choose(&mut self.rng).unwrap());
        let recent = &self.sent[self.sent.len().saturating_sub(self.rng.random_range(1..60))..];
        if let Some(earlier) = recent.choose(&mut self.rng).filter(|_| self.rng.random_ratio(1, 3))
        {
            body = earlier.get_body().clone();
            expiry_ms = earlier.find_proposal().map_or(expiry_ms, |proposal| proposal.0);
        }
        let signatures = create_signatures(self.draw_signers(&body.sender));
        let transaction = match body.version {
            TRANSACTION_VERSION => Transaction::from_parts(body, Signature::ZERO),
            KEYED_TRANSACTION_VERSION => Transaction::new(body, Authorization::Keys(signatures)),
            _ => {
                let TransactionBody { chain_id, sender: account, nonce, operation, .. } = body;
                OperationProposal { chain_id, account, nonce, expiry_ms, operation }
                    .create_transaction(&signatures, time_ms)
            }
        };
        self.sent.push(transaction.clone());
        transaction
    }

    fn compare_state(&self) {
        let (ledger, model) = (&self.fixture.ledger, &self.model);
        let height = ledger.get_height();
        let mut total_cents: u64 =
            self.fixture.chain.genesis.validators.iter().map(|it| it.bond_cents).sum();
        for (id, expected) in &model.accounts {
            let account = ledger.get_account_at(id, height).unwrap().unwrap();
            assert_eq!(
                (account.balance_cents, account.roles),
                (expected.balance_cents, expected.roles)
            );
            total_cents += account.balance_cents;
            let AccountProfile { keys, threshold, is_frozen, pending_recovery, .. } =
                ledger.get_profile_at(id, height).unwrap().unwrap();
            assert_eq!(
                expected.keys,
                keys.into_iter().map(|key| (key.public_key, key.scopes)).collect()
            );
            assert_eq!(
                (threshold.into(), is_frozen, pending_recovery),
                (expected.threshold, expected.is_frozen, expected.recovery)
            );
            for key in &self.keys {
                let may_read = expected
                    .keys
                    .get(key)
                    .is_some_and(|scopes| scopes.as_ref().is_none_or(|it| it.read || it.repay));
                let mut roles = expected.roles;
                roles.auditor &= !matches!(expected.keys.get(key), Some(Some(it)) if !it.read);
                assert_eq!(ledger.get_read_access(id, key), may_read.then_some(roles));
            }
        }
        assert_eq!(
            u128::from(total_cents),
            model.genesis_cents + model.issued_cents - model.redeemed_cents
        );
        let [genesis_cents, issued_cents, redeemed_cents] =
            [model.genesis_cents, model.issued_cents, model.redeemed_cents]
                .map(|cents| cents as u64);
        assert_eq!(
            ledger.get_money_supply_at(height),
            Ok(MoneySupply { total_cents, genesis_cents, issued_cents, redeemed_cents })
        );
    }
}

/// One ledger restarts from every snapshot. A second one never does, and has uncommitted ancestors.
#[test]
fn random_histories_match_the_model_across_snapshots_and_speculation() {
    let mut observed_results = HashSet::new();
    for seed in 0..24 {
        let (fixture, mut speculative) =
            (Fixture::with_controls(), Fixture::with_controls().ledger);
        let (rng, model) = (StdRng::seed_from_u64(seed), Model::new(&fixture.chain.genesis));
        let mut generator =
            Generator { rng, keys: std::array::from_fn(get_key), fixture, model, sent: Vec::new() };
        let (mut executions, mut overlays) = (Executions::default(), VecDeque::new());
        for height in 1..200 {
            let elapsed_ms =
                *[1, 150, 150, 1000, 3000, 40_000, DAY_MS / 3].choose(&mut generator.rng).unwrap();
            let time_ms = generator.fixture.get_time_after(elapsed_ms);
            let transactions = Vec::from_iter((0..12).map(|_| generator.draw_transaction(time_ms)));
            let Generator { fixture, model, .. } = &mut generator;
            for transaction in &transactions {
                let is_admitted = fixture.ledger.check_sender(transaction).is_ok();
                assert_eq!(
                    is_admitted,
                    model.has_authority(transaction),
                    "seed {seed}: {transaction:?}"
                );
            }
            model.begin_block(time_ms);
            let expected = Vec::from_iter(
                transactions.iter().map(|it| model.execute_transaction(it, &mut executions)),
            );
            let block = fixture.create_child(time_ms, &transactions);
            let output = block.commit_to(&mut fixture.ledger);
            assert_eq!(output.results, expected, "seed {seed}, height {height}: {transactions:#?}");
            observed_results.extend(expected.into_iter().flatten());

            let (speculative_output, overlay) =
                block.execute_on(&speculative, &Vec::from_iter(&overlays));
            assert_eq!(speculative_output, output, "seed {seed}, height {height}");
            overlays.push_back(overlay);
            if overlays.len() > 3 {
                speculative.commit_block(overlays.pop_front().unwrap());
            }
            fixture.reload_from_snapshot();
            generator.compare_state();
        }
    }
    assert_eq!(observed_results.len(), 16, "the model has 16 results: {observed_results:?}");
}
