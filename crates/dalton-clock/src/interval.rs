//! Offsets between clocks, and bounds on them.

/// Wide enough that no sum of a few 64-bit values from a peer overflows.
pub(crate) type Nanoseconds = i128;

pub(crate) const MILLISECOND: Nanoseconds = 1_000_000;
pub(crate) const SECOND: Nanoseconds = 1000 * MILLISECOND;

pub(crate) fn saturate_to_i64(value: Nanoseconds) -> i64 {
    value.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}

/// Inclusive bounds on an offset. Clock drift can put `lower` slightly above `upper`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Interval {
    pub lower: Nanoseconds,
    pub upper: Nanoseconds,
}

impl Interval {
    pub fn from_point(value: Nanoseconds) -> Self {
        Self { lower: value, upper: value }
    }

    pub fn get_width(self) -> Nanoseconds {
        (self.upper - self.lower).max(0)
    }

    pub fn get_midpoint(self) -> Nanoseconds {
        self.lower.midpoint(self.upper)
    }

    pub fn intersect_with(self, other: Self) -> Self {
        Self { lower: self.lower.max(other.lower), upper: self.upper.min(other.upper) }
    }

    pub fn shift_by(self, offset: Nanoseconds) -> Self {
        Self { lower: self.lower.saturating_add(offset), upper: self.upper.saturating_add(offset) }
    }

    pub fn widen_by(self, margin: Nanoseconds) -> Self {
        Self { lower: self.lower - margin, upper: self.upper + margin }
    }

    /// Returns the smallest interval that contains both.
    pub fn unite_with(self, other: Self) -> Self {
        Self { lower: self.lower.min(other.lower), upper: self.upper.max(other.upper) }
    }

    pub fn extend_to_zero(self) -> Self {
        self.unite_with(Self::from_point(0))
    }

    pub fn clamp_value(self, value: Nanoseconds) -> Nanoseconds {
        value.max(self.lower).min(self.upper)
    }

    /// Returns the value nearest to zero: the part of the offset that the bounds prove.
    pub fn get_proven_offset(self) -> Nanoseconds {
        self.clamp_value(0)
    }
}
