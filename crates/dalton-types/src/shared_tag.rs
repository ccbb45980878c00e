//! Adds a field to a released format without changing the encoding of any released value.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

/// Two fields, each an `Option` or a `bool`, whose tags are bits 0 and 1 of one byte. Their contents
/// follow in order. If the second is `None` or `false`, this is the encoding of the first alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SharedTag<Released, Added>(pub Released, pub Added);

impl<Released: BorshSerialize, Added: BorshSerialize> BorshSerialize
    for SharedTag<Released, Added>
{
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let (mut released, added) = (Vec::new(), &mut Vec::new());
        self.0.serialize(&mut released)?;
        self.1.serialize(added)?;
        released[0] |= added[0] << 1;
        writer.write_all(&released)?;
        writer.write_all(&added[1..])
    }
}

impl<Released: BorshDeserialize, Added: BorshDeserialize> BorshDeserialize
    for SharedTag<Released, Added>
{
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let tag = u8::deserialize_reader(reader)?;
        let released = Released::deserialize_reader(&mut [tag & 1].chain(&mut *reader))?;
        Ok(Self(released, Added::deserialize_reader(&mut [tag >> 1].chain(reader))?))
    }
}

/// Implements Borsh for a structure from its fields in order. `a | b` is a [`SharedTag`], and
/// `a | b | c` nests a second one in it.
#[macro_export]
macro_rules! implement_borsh {
    (@group $field:tt) => { $field };
    (@group $released:tt $($added:tt)+) => {
        $crate::SharedTag($released, $crate::implement_borsh!(@group $($added)+))
    };
    ($name:ident { $($field:ident $(| $added:ident)*),+ $(,)? }) => {
        impl borsh::BorshSerialize for $name {
            fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
                let Self { $($field, $($added,)*)+ } = self;
                $(borsh::BorshSerialize::serialize(
                    &$crate::implement_borsh!(@group $field $($added)*),
                    writer,
                )?;)+
                Ok(())
            }
        }

        impl borsh::BorshDeserialize for $name {
            fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
                $(let $crate::implement_borsh!(@group $field $($added)*) =
                    borsh::BorshDeserialize::deserialize_reader(reader)?;)+
                Ok(Self { $($field, $($added,)*)+ })
            }
        }
    };
}
