use dalton_types::{SharedTag, decode, encode};
use proptest::prelude::*;

type Pair = SharedTag<Option<u8>, Option<u16>>;

proptest! {
    #[test]
    fn an_unset_added_field_keeps_the_released_encoding(released: Option<u8>, added: Option<u16>) {
        let bytes = encode(&SharedTag(released, added));
        prop_assert_eq!(bytes == encode(&released), added.is_none());
        prop_assert_eq!(decode::<Pair>(&bytes), Ok(SharedTag(released, added)));
    }
}

#[test]
fn only_the_two_lowest_bits_of_the_tag_may_be_set() {
    assert_eq!(decode::<Pair>(&[3, 7, 9, 0]), Ok(SharedTag(Some(7), Some(9))));
    for tag in 4..=u8::MAX {
        assert!((1..=4).all(|length| decode::<Pair>(&[tag, 7, 9, 0][..length]).is_err()));
    }
}
