//! The windows in which reads have met damage.

use std::collections::BTreeSet;

use crate::WindowNumber;

#[derive(Default)]
pub struct SuspectWindows {
    numbers: BTreeSet<WindowNumber>,
    next_number: WindowNumber,
    taken_number: Option<WindowNumber>,
}

impl SuspectWindows {
    pub fn add_window(&mut self, number: WindowNumber) {
        self.numbers.insert(number);
    }

    pub fn list_windows(&self) -> BTreeSet<WindowNumber> {
        self.numbers.iter().copied().chain(self.taken_number).collect()
    }

    /// Takes the windows in cyclic order, so that repeated reports of one starve no other.
    pub fn take_window(&mut self) -> Option<WindowNumber> {
        self.taken_number =
            self.numbers.range(self.next_number..).next().or(self.numbers.first()).copied();
        let number = self.taken_number?;
        self.next_number = number.wrapping_add(1);
        self.numbers.take(&number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_reports_starve_no_window() {
        let mut windows = SuspectWindows::default();
        windows.add_window(5);
        for expected_number in [1, 5, 9, 1, 9] {
            windows.add_window(1);
            windows.add_window(9);
            assert_eq!(windows.take_window(), Some(expected_number));
        }
    }
}
