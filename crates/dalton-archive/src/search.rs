//! Finding windows by listings, when damage breaks the pointers and links that lead to them.

use std::collections::BTreeSet;
use std::ops::Range;

use dalton_types::Height;
use futures_util::TryStreamExt;

use crate::archive::ignore_damage;
use crate::layout::{
    GROUP_SIZE, INDEX_PREFIX, WINDOW_PREFIXES, get_group_path, parse_object_number,
    parse_window_number,
};
use crate::window::Window;
use crate::{Archive, Result, WindowNumber};

pub(crate) enum HeightSearch {
    Found(Box<Window>),
    /// No readable index lists the height, and no window before `first_window` holds it.
    NotIndexed {
        first_window: WindowNumber,
    },
}

impl Archive {
    /// Does a binary search of the readable indexes.
    pub(crate) async fn search_height(&self, height: Height) -> Result<HeightSearch> {
        let mut numbers = self.list_all_windows();
        while !numbers.is_empty() {
            let middle = numbers.start.midpoint(numbers.end);
            match self.find_readable_window(middle..numbers.end).await? {
                Some(window) if window.table.last_header.height < height => {
                    numbers.start = window.number + 1;
                }
                Some(window) if window.table.parent.height < height => {
                    return Ok(HeightSearch::Found(window.into()));
                }
                _ => numbers.end = middle,
            }
        }
        Ok(HeightSearch::NotIndexed { first_window: numbers.start })
    }

    async fn find_readable_window(
        &self,
        mut numbers: Range<WindowNumber>,
    ) -> Result<Option<Window>> {
        let mut candidates = BTreeSet::from([numbers.start]);
        while let Some(number) = candidates.pop_first() {
            if let Some(window) = ignore_damage(self.read_window(number).await)? {
                return Ok(Some(window));
            }
            numbers.start = number + 1;
            if candidates.is_empty() {
                candidates = self.list_first_windows(&[INDEX_PREFIX], numbers.clone()).await?;
            }
        }
        Ok(None)
    }

    /// Returns the first of `numbers` with an index or a segment, or else the end of `numbers` or of
    /// the archive.
    pub async fn skip_windows_without_objects(
        &self,
        numbers: Range<WindowNumber>,
    ) -> Result<WindowNumber> {
        let end_window = numbers.end.min(self.list_all_windows().end);
        let found = self.list_first_windows(&WINDOW_PREFIXES, numbers.start..end_window).await?;
        Ok(found.first().copied().unwrap_or(end_window))
    }

    /// Returns those of `numbers` with an object under one of `prefixes`, from the first group that
    /// has any.
    pub(crate) async fn list_first_windows(
        &self,
        prefixes: &[&str],
        numbers: Range<WindowNumber>,
    ) -> Result<BTreeSet<WindowNumber>> {
        let mut groups = BTreeSet::from([numbers.start / GROUP_SIZE]);
        let later_groups = numbers.start / GROUP_SIZE + 1..numbers.end.div_ceil(GROUP_SIZE);
        for prefix in if later_groups.is_empty() { &[] } else { prefixes } {
            let paths = self.store.list_directories(&(*prefix).into()).await?;
            let stored_groups = paths.iter().filter_map(parse_object_number);
            groups.extend(stored_groups.filter(|group| later_groups.contains(group)));
        }
        let mut found = BTreeSet::new();
        while let Some(group) = groups.pop_first()
            && found.is_empty()
            && !numbers.is_empty()
        {
            for prefix in prefixes {
                let mut paths = self.store.list_objects(&get_group_path(prefix, group));
                while let Some(path) = paths.try_next().await? {
                    found
                        .extend(parse_window_number(&path).filter(|found| numbers.contains(found)));
                }
            }
        }
        Ok(found)
    }
}
