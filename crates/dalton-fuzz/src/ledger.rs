//! What a ledger reads: transactions in batches, snapshots and the account table.

use std::sync::Arc;

use borsh::BorshDeserialize;
use dalton_ledger::{Ledger, Snapshot};
use dalton_types::*;

use crate::samples::{CHAIN, SNAPSHOT_INTERVAL_BLOCKS, VALIDATOR_COUNT, create_transactions};

const MAX_BLOCK_COUNT: usize = 64;

/// A block is its distance from its parent in milliseconds and the payload of its one batch.
type EncodedBlock = (u16, Vec<u8>);

pub fn create_chains() -> Vec<Vec<u8>> {
    let transactions = create_transactions();
    let mut chains: Vec<_> = [(150, 1), (1000, 2), (150, usize::MAX)]
        .map(|(distance_ms, block_length)| {
            encode_chain(distance_ms, transactions.chunks(block_length))
        })
        .into();
    // The shorter chain's snapshot holds auctions with their sealed bids.
    let blocks = crate::auctions::create_blocks();
    chains.extend(
        [blocks.len(), 2]
            .map(|length| encode_chain(1000, blocks[..length].iter().map(Vec::as_slice))),
    );
    chains.push(encode_chain(1000, [crate::auctions::create_excerpt()].chunks(1)));
    chains.push(encode_chain(1000, crate::controls::create_blocks().iter().map(Vec::as_slice)));
    chains
}

fn encode_chain<'a>(distance_ms: u16, blocks: impl Iterator<Item = &'a [Transaction]>) -> Vec<u8> {
    let encode_block = |transactions: &[Transaction]| {
        encode(&(distance_ms, transactions.iter().flat_map(encode).collect::<Vec<_>>()))
    };
    blocks.flat_map(encode_block).collect()
}

pub fn check_chain(input: &[u8]) {
    let (mut ledger, snapshot) = execute_chain(input);
    let mut restored = restore_ledger(&encode_snapshot(&snapshot)).expect("its own snapshot loads");
    let payload = create_transactions().iter().flat_map(encode).collect::<Vec<_>>();
    assert_eq!(
        execute_block(&mut restored, 150, payload.clone()),
        execute_block(&mut ledger, 150, payload),
        "a restored ledger executes like the original"
    );
}

/// Returns the ledger at the first snapshot at or after the last block of `input`.
fn execute_chain(mut input: &[u8]) -> (Ledger, Snapshot) {
    let mut ledger = Ledger::from_genesis(CHAIN.context.clone(), &CHAIN.genesis, None).unwrap();
    let mut keys: Vec<_> = CHAIN.genesis.accounts.iter().map(|entry| entry.public_key).collect();
    let genesis_cents = sum_supply(&ledger, &keys);
    let blocks = std::iter::from_fn(|| EncodedBlock::deserialize(&mut input).ok());
    for (distance_ms, payload) in blocks.take(MAX_BLOCK_COUNT) {
        let (_, transactions) = execute_block(&mut ledger, distance_ms, payload);
        for transaction in transactions.iter() {
            for auction_id in
                transaction.get_body().operation.iter_ladders().map(|it| it.auction_id)
            {
                let excerpt = transaction.extract_ladders(|id| id == auction_id).unwrap();
                assert_eq!(excerpt.get_id(), transaction.get_id(), "an excerpt has another id");
            }
            if let Operation::RegisterAccount { public_key, .. } = transaction.get_body().operation
                && !keys.contains(&public_key)
            {
                keys.push(public_key);
            }
        }
        let supply = ledger.get_money_supply_at(ledger.get_height()).unwrap();
        assert_eq!(
            u128::from(sum_supply(&ledger, &keys)) + u128::from(supply.redeemed_cents),
            u128::from(genesis_cents) + u128::from(supply.issued_cents),
            "a block changed the money supply by other than its issues and redemptions"
        );
    }
    while ledger.get_height() == Height(0)
        || !ledger.get_height().0.is_multiple_of(SNAPSHOT_INTERVAL_BLOCKS)
    {
        execute_block(&mut ledger, 150, Vec::new());
    }
    let snapshot = ledger.take_pending_snapshot().expect("the height is a snapshot's");
    (ledger, snapshot)
}

fn execute_block(
    ledger: &mut Ledger,
    distance_ms: u16,
    payload: Vec<u8>,
) -> (BlockOutput, Arc<[Transaction]>) {
    let (context, parent_time_ms) = (ledger.get_context().clone(), ledger.get_time_ms());
    let time_ms = parent_time_ms.add_ms(u64::from(distance_ms).max(1));
    let members: Vec<_> = context.validators.iter_entries().map(|(index, _)| index).collect();
    let id = BatchId {
        owner: members[usize::from(distance_ms) % members.len()],
        flush_ms: parent_time_ms,
        size_bytes: payload.len() as u32,
        digest: Digest::hash_bulk(&payload),
    };
    let decoded = Batch { id, payload: payload.into() }.decode(context.chain_id);
    let batches = check_batches(&context, vec![decoded]);
    // The last voter's clock is ahead, so that evidence can be found against it.
    let create_vote = |&validator: &ValidatorIndex| {
        let lead_ms = if validator.to_usize() == VALIDATOR_COUNT - 1 { 500 } else { 0 };
        let reading = TimeReading {
            validator,
            previous_close_ms: parent_time_ms,
            close_ms: time_ms,
            timestamp_ms: time_ms.add_ms(lead_ms),
        };
        TimeVote { reading, batches: vec![id], signature: Signature::ZERO }
    };
    let time_votes = &TimeVoteSet::pack(&members.iter().map(create_vote).collect::<Vec<_>>());
    let height = ledger.get_height().add_blocks(1);
    let (output, overlay) =
        ledger.execute_block(&[], &BlockInput::new(height, time_ms, time_votes, &batches));
    ledger.commit_block(overlay);
    (output, batches[0].transactions.clone().unwrap_or_default())
}

fn sum_supply(ledger: &Ledger, keys: &[PublicKey]) -> u64 {
    let accounts =
        keys.iter().flat_map(|key| ledger.get_account_at(key, ledger.get_height()).unwrap());
    let bonds = ledger.list_standings().into_iter().map(|standing| standing.bond_cents);
    accounts.map(|account| account.balance_cents).chain(bonds).sum::<u64>()
        + ledger.get_forfeited_cents()
        + ledger.sum_auction_held_cents() as u64
}

pub fn encode_snapshot(snapshot: &Snapshot) -> Vec<u8> {
    let mut bytes = Vec::new();
    snapshot.write_to(&mut bytes).unwrap();
    bytes
}

fn restore_ledger(snapshot: &[u8]) -> Option<Ledger> {
    Ledger::from_snapshot(CHAIN.context.clone(), snapshot).ok()
}

pub fn create_snapshots() -> Vec<Vec<u8>> {
    create_chains().iter().map(|chain| encode_snapshot(&execute_chain(chain).1)).collect()
}

/// Executes nothing on the state, because a validator loads only a snapshot that it wrote or that
/// a certified header names.
pub fn check_snapshot(input: &[u8]) {
    restore_ledger(input);
}

pub fn create_account_tables() -> Vec<Vec<u8>> {
    let create_account = |index| GenesisAccount {
        public_key: testing::derive_key("table", index).get_public_key(),
        balance_cents: 5,
        roles: Roles::default(),
    };
    vec![encode(&(0..3).map(create_account).collect::<Vec<_>>())]
}

pub fn check_account_table(input: &[u8]) {
    let account_table = Some(AccountTableId { digest: Digest::hash_bulk(input) });
    let genesis = Genesis { account_table, ..CHAIN.genesis.clone() };
    let context = Arc::new(genesis.create_context().unwrap());
    if let Ok(ledger) = Ledger::from_genesis(context, &genesis, Some(input)) {
        let accounts: Vec<GenesisAccount> = decode(input).expect("an accepted table decodes");
        for GenesisAccount { public_key, balance_cents, roles } in accounts {
            let account = ledger.get_account_at(&public_key, Height(0));
            assert_eq!(account, Ok(Some(Account { balance_cents, roles })));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Returns the number of variants of an enum, whose tag is its encoding's first byte.
    fn count_variants<T: BorshDeserialize>() -> usize {
        let is_known = |&tag: &u8| {
            // Without fields, a known tag decodes or runs out of input.
            T::deserialize(&mut &[tag][..])
                .err()
                .is_none_or(|it| !it.to_string().contains("variant"))
        };
        (0..=u8::MAX).take_while(is_known).count()
    }

    #[test]
    fn seeds_have_every_operation_change_and_version() {
        let blocks = [crate::auctions::create_blocks(), crate::controls::create_blocks()];
        let excerpts = vec![crate::auctions::create_excerpt()];
        let transactions = [create_transactions(), blocks.concat().concat(), excerpts].concat();
        let bodies = || transactions.iter().map(Transaction::get_body);
        let operation_tags = BTreeSet::from_iter(bodies().map(|it| encode(&it.operation)[0]));
        assert_eq!(operation_tags.len(), count_variants::<Operation>(), "{operation_tags:?}");
        let changes = bodies().flat_map(|body| match &body.operation {
            Operation::UpdateConfiguration { update, .. } => update.changes.as_slice(),
            _ => &[],
        });
        let change_tags = BTreeSet::from_iter(changes.map(|change| encode(change)[0]));
        assert_eq!(change_tags.len(), count_variants::<ConfigurationChange>(), "{change_tags:?}");
        assert_eq!(BTreeSet::from_iter(bodies().map(|body| body.version)), [1, 2, 3].into());
    }

    #[test]
    fn control_snapshot_loads_without_a_panic_after_any_bit_flip() {
        let snapshot = create_snapshots().pop().unwrap();
        let loads_changed = |&index: &usize| {
            let mut changed = snapshot.clone();
            changed[index / 8] ^= 1 << (index % 8);
            restore_ledger(&changed).is_some()
        };
        let bit_count = 8 * snapshot.len();
        assert!((1..bit_count).contains(&(0..bit_count).filter(loads_changed).count()));
    }

    #[test]
    fn control_seed_succeeds_until_its_last_block() {
        let mut ledger = Ledger::from_genesis(CHAIN.context.clone(), &CHAIN.genesis, None).unwrap();
        for block in crate::controls::create_blocks().split_last().unwrap().1 {
            let (output, _) =
                execute_block(&mut ledger, 1000, block.iter().flat_map(encode).collect());
            assert_eq!(output.results.len(), block.len());
            for (result, transaction) in output.results.iter().zip(block) {
                let operation = &transaction.get_body().operation;
                // The seed has surplus confirmations of the key, and bids for the cancelled auction.
                let is_expected_failure = matches!(
                    result,
                    Some(TransactionResult::StaleKeyGenerationStep | TransactionResult::BidLate)
                );
                let is_success = result.is_some_and(|it| it.is_success());
                assert!(is_success || is_expected_failure, "{operation:?} has {result:?}");
            }
        }
    }

    #[test]
    fn auction_seed_reaches_the_maturity_of_its_loans() {
        let (ledger, _) = execute_chain(&create_chains()[3]);
        let bidder = &CHAIN.genesis.accounts[1].public_key;
        let loans = ledger.list_loans_at(bidder, None, 9, ledger.get_height()).unwrap();
        assert_eq!(Vec::from_iter(loans.iter().map(|loan| loan.status)), [LoanStatus::Repaid; 4]);
    }
}
