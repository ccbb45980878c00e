//! Choosing which ids to send in full, and answering requests for others.

use super::*;

impl<M: StateMachine + ?Sized> DictionaryCodec<M> {
    /// Queues the compact forms of `message`. Returns `None` if it must be sent as it is. A
    /// `recipient` of `None` is every peer.
    pub(super) fn encode_message(
        &mut self,
        recipient: Option<ValidatorIndex>,
        message: &Message,
    ) -> Option<()> {
        let (validator, sets, now) = (self.inner.get_validator(), list_sets(message), self.now);
        let context = &validator.get_identity().context;
        if sets.is_empty()
            || sets.iter().map(|set| set.dictionary.len()).sum::<usize>() > MAX_ID_COUNT
            || sets.iter().any(|set| set.check_structure(context).is_err())
        {
            return None;
        }
        let status = validator.get_status(validator.get_clock().get_last_reading());
        let lag_ms = status.cluster_time_ms.get_ms_since(status.committed_time_ms);
        if std::mem::replace(&mut self.leader, status.leader) != status.leader
            || lag_ms > MAX_COMMIT_LAG_MS + context.parameters.block_interval_ms
        {
            self.recovering_until = now + RECOVERY_PERIOD;
        }
        let all_owners = ValidatorMask::from_count(context.validators.get_count());
        let (ids, checksum) = (list_ids(message), hash_dictionaries(message));
        let hiding = self.hiding.list_hiding_owners(now, &context.validators);
        // At most `f` stake really hides batches. More shows that this validator was cut off.
        let is_plausible = context.validators.sum_stake(hiding.iter_indexes())
            < context.validators.get_witness_stake();
        let hiding = if is_plausible && ids.len() <= MAX_HIDING_ID_COUNT {
            hiding
        } else {
            ValidatorMask::EMPTY
        };

        // On slow links full ids cost more than a request, and relays need one encoding for all.
        let has_slow_links = validator.has_slow_links();
        // An encoding takes about a millisecond, so the links that need more ids share one.
        let common_owners =
            if now < self.recovering_until && !has_slow_links && ids.len() <= MAX_RECOVERY_ID_COUNT
            {
                all_owners
            } else {
                hiding
            };
        let is_recipient = |peer: &ValidatorIndex| recipient.is_none_or(|only| only == *peer);
        let all_needed_owners = (self.links.iter().filter(|(peer, _)| is_recipient(peer)))
            .fold(common_owners, |owners, (_, link)| owners | link.list_full_owners(now));
        let mut encodings: Vec<(Arc<[BatchId]>, ValidatorMask, PeerMessage, ValidatorMask)> =
            Vec::new();
        let links = self.links.iter_mut();
        for (&peer, link) in links.filter(|(peer, _)| is_recipient(peer)) {
            let needs_more = !(link.list_full_owners(now) - common_owners).is_empty();
            let owners =
                if needs_more || has_slow_links { all_needed_owners } else { common_owners };
            let sent_ids = std::mem::replace(&mut link.sent_ids, Arc::clone(&ids));
            let index =
                encodings.iter().position(|it| Arc::ptr_eq(&it.0, &sent_ids) && it.1 == owners);
            let index = index.unwrap_or_else(|| {
                let encoded = create_compact(validator, message, &ids, &sent_ids, owners);
                encodings.push((sent_ids, owners, encoded, ValidatorMask::EMPTY));
                encodings.len() - 1
            });
            encodings[index].3 |= peer.into();
            let (ids, message) = (Arc::clone(&ids), encodings[index].2.clone());
            link.sent_messages.push_front(SentMessage { checksum, ids, message, resend_count: 0 });
            link.sent_messages.truncate(MAX_RETAINED_COUNT);
        }
        for (.., message, recipients) in encodings {
            self.send_encoding(message, recipients);
        }
        Some(())
    }

    pub(super) fn handle_request(
        &mut self,
        peer: ValidatorIndex,
        checksum: Digest,
        slots: &SlotSet,
    ) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        let is_requested = |sent: &&mut SentMessage| {
            sent.checksum == checksum && sent.resend_count < MAX_RESEND_COUNT
        };
        let Some(sent) = link.sent_messages.iter_mut().find(is_requested) else { return };
        sent.resend_count += 1;
        let all_owners = ValidatorMask::from_count(MAX_VALIDATOR_COUNT);
        let owners = slots
            .iter()
            .map(|&(_, owners)| owners)
            .reduce(std::ops::BitOr::bitor)
            .unwrap_or(all_owners);
        for owner in owners.iter_indexes() {
            let until = link.full_ids_until.entry(owner).or_insert(self.now + FIRST_FULL_ID_PERIOD);
            if *until <= self.now {
                let is_repeated = self.now < *until + FULL_ID_PERIOD;
                *until = self.now + if is_repeated { FULL_ID_PERIOD } else { FIRST_FULL_ID_PERIOD };
            }
        }
        let needs_all = sent.resend_count == MAX_RESEND_COUNT || slots.is_empty();
        let is_requested = |id: &BatchId| {
            let index = slots.binary_search_by_key(&id.flush_ms, |&(slot_ms, _)| slot_ms);
            needs_all || index.is_ok_and(|index| slots[index].1.contains(id.owner))
        };
        // Encoding it again for each follower would take the leader longer than a block interval.
        let ids = PeerMessage::FullIds(sent.ids.iter().copied().filter(is_requested).collect());
        let messages = [ids, sent.message.clone()];
        self.actions.extend(messages.map(|message| Action::Send { recipient: peer, message }));
    }
}

/// Returns the distinct ids of all sets of `message`, in ascending order.
fn list_ids(message: &Message) -> Arc<[BatchId]> {
    let mut ids: Vec<_> =
        list_sets(message).iter().flat_map(|set| &set.dictionary).copied().collect();
    // The stable sort merges sorted runs in linear time.
    ids.sort();
    ids.dedup();
    ids.into()
}

/// An id is named by its slot if it is the only one there, and if either it is among `sent_ids`, or its
/// owner has sent it to this validator and is not one of `full_owners`.
fn create_compact(
    validator: &Validator,
    message: &Message,
    ids: &[BatchId],
    sent_ids: &[BatchId],
    full_owners: ValidatorMask,
) -> PeerMessage {
    let is_referenced = |id: &BatchId| match (list_in_slot(ids, id), list_in_slot(sent_ids, id)) {
        ([_], [sent]) => sent == id,
        ([_], []) => {
            !full_owners.contains(id.owner)
                && validator.find_batch_id(id.owner, id.flush_ms) == Some(*id)
        }
        _ => false,
    };
    match CompactMessage::new(message, is_referenced) {
        Some(compact) => PeerMessage::Compact(Arc::new(compact)),
        None => message.clone().into(),
    }
}

fn list_in_slot<'a>(ascending_ids: &'a [BatchId], id: &BatchId) -> &'a [BatchId] {
    let rest = &ascending_ids[ascending_ids.partition_point(|it| get_slot(it) < get_slot(id))..];
    &rest[..rest.iter().take_while(|it| get_slot(it) == get_slot(id)).count()]
}
