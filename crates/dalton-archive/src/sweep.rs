//! Finding deleted windows in old history from listings, far sooner than a scrub does.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures_util::TryStreamExt;
use object_store::ObjectMeta;

use crate::layout::{
    GROUP_SIZE, WINDOW_PREFIXES, get_group_path, get_index_path, parse_window_number,
};
use crate::{Archive, Result, WindowNumber};

/// Each step lists the next group of windows in rotation, and the group with the oldest object,
/// which a deletion by age removes first. After repairs, that need not be the first group.
#[derive(Default)]
pub struct DeletionSweep {
    next_group: u64,
    /// By group, as of its last listing. `None` if it had no object.
    oldest_objects: BTreeMap<u64, Option<(WindowNumber, ObjectMeta)>>,
}

impl DeletionSweep {
    /// Returns whether each group of `numbers` has been listed once.
    pub fn has_listed_all(&self, numbers: &Range<WindowNumber>) -> bool {
        list_groups(numbers).all(|group| self.oldest_objects.contains_key(&group))
    }

    /// Does one step. Returns those of `numbers` that lack their index or their group's oldest object.
    pub async fn list_suspect_windows(
        &mut self,
        archive: &Archive,
        numbers: &Range<WindowNumber>,
    ) -> Result<BTreeSet<WindowNumber>> {
        let groups = list_groups(numbers);
        let next_group = groups.clone().find(|&group| group >= self.next_group);
        let next_group = next_group.or(groups.clone().next());
        let find_age =
            |group| Some((self.oldest_objects.get(&group)?.as_ref()?.1.last_modified, group));
        let oldest_group = groups.filter_map(find_age).min().map(|(_, group)| group);
        let mut suspects = BTreeSet::new();
        for group in next_group.into_iter().chain(oldest_group).collect::<BTreeSet<_>>() {
            let listing = archive.list_window_objects(group).await?;
            let is_listed = |number, path: &_| {
                listing.get(&number).into_iter().flatten().any(|object| object.location == *path)
            };
            let windows = group * GROUP_SIZE..(group + 1) * GROUP_SIZE;
            suspects.extend(windows.filter(|&number| !is_listed(number, &get_index_path(number))));
            let oldest = (listing.iter())
                .flat_map(|(&number, objects)| objects.iter().map(move |object| (number, object)))
                .min_by_key(|(_, object)| object.last_modified)
                .map(|(number, object)| (number, object.clone()));
            if let Some(Some((number, previous))) = self.oldest_objects.insert(group, oldest)
                && !is_listed(number, &previous.location)
            {
                suspects.insert(number);
            }
        }
        self.next_group = next_group.map_or(0, |group| group + 1);
        suspects.retain(|number| numbers.contains(number));
        Ok(suspects)
    }
}

fn list_groups(numbers: &Range<WindowNumber>) -> Range<u64> {
    match numbers.is_empty() {
        true => 0..0,
        false => numbers.start / GROUP_SIZE..numbers.end.div_ceil(GROUP_SIZE),
    }
}

impl Archive {
    /// Lists the indexes and segments of one group of windows.
    pub(crate) async fn list_window_objects(
        &self,
        group: u64,
    ) -> Result<BTreeMap<WindowNumber, Vec<ObjectMeta>>> {
        let mut listing = BTreeMap::<_, Vec<_>>::new();
        for prefix in WINDOW_PREFIXES {
            let mut objects = self.store.list_metadata(&get_group_path(prefix, group));
            while let Some(object) = objects.try_next().await? {
                if let Some(number) = parse_window_number(&object.location) {
                    listing.entry(number).or_default().push(object);
                }
            }
        }
        Ok(listing)
    }
}
