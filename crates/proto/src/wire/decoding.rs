//! Decoding a neighbour's bytes within bounded memory.
//!
//! A length limit alone does not bound memory: one byte on the wire can stand for an empty list item
//! that takes a hundred once decoded. Coded vectors take the same room in both forms, and are most of
//! any long message. So there is a second, much lower limit, on the bytes that are not part of one.

use postcard::de_flavors::{Flavor, Slice};
use serde::Deserialize;

use crate::wire::message::Kind;
use crate::{Chain, Link, Message, Rejection};

const NOT_A_MESSAGE: Rejection = Rejection::Malformed("bytes that are not a message");

/// What one connection's far end may make this station decode.
#[derive(Clone, Copy, Debug)]
pub struct Decoder {
    link: Link,
    max_len: usize,
    /// The most bytes of numbers, tags and lengths in one message.
    max_structure_len: usize,
}

impl Decoder {
    /// For a connection that is opened now.
    pub fn new(chain: &Chain, link: Link) -> Decoder {
        let (layout, stations) = (chain.layout(), chain.roster().0.len());
        let (max_len, max_structure_len) = match chain.roster().is_trusted(link.peer()) {
            true => {
                let spans = chain.most_leaf_bytes();
                (Message::max_len(layout, stations) + spans, (1 << 20) + 2048 * stations + spans)
            }
            // A station that has been demoted may still have to hand over its metadata.
            false => (Message::max_leaf_len(layout), (1 << 16) + 512 * stations),
        };
        Decoder { link, max_len, max_structure_len }
    }

    /// The most bytes that an honest message takes. Check a frame's length before allocating it.
    pub fn max_len(&self) -> usize {
        self.max_len
    }

    /// Reverses [`Message::encode`]. The first byte settles whether the message may come this way.
    pub fn decode(&self, bytes: &[u8]) -> Result<Message, Rejection> {
        let kind = postcard::from_bytes(bytes).map_err(|_| NOT_A_MESSAGE)?;
        let is_misdirected = match self.link {
            Link::In(_) => {
                matches!(
                    kind,
                    Kind::Heartbeat
                        | Kind::Sealed
                        | Kind::Metadata
                        | Kind::Snapshot
                        | Kind::Merged
                        | Kind::Optimiser
                )
            }
            Link::Out(_) => {
                matches!(kind, Kind::Ping | Kind::Attach | Kind::Want | Kind::WantOptimiser)
            }
        };
        if is_misdirected {
            return Err(Rejection::Forbidden("a message that does not go in that direction"));
        }
        let input = Metered { input: Slice::new(bytes), structure_left: self.max_structure_len };
        let mut deserializer = postcard::Deserializer::from_flavor(input);
        match (Message::deserialize(&mut deserializer), deserializer.finalize()) {
            (Ok(message), Ok([])) => Ok(message),
            _ => Err(NOT_A_MESSAGE),
        }
    }
}

/// Input that ends early once too many bytes have been read singly, as all but strings and floats are.
struct Metered<'a> {
    input: Slice<'a>,
    structure_left: usize,
}

impl<'a> Flavor<'a> for Metered<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        let left = self.structure_left.checked_sub(1);
        self.structure_left = left.ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
        self.input.pop()
    }

    fn size_hint(&self) -> Option<usize> {
        self.input.size_hint()
    }

    fn try_take_n(&mut self, len: usize) -> postcard::Result<&'a [u8]> {
        self.input.try_take_n(len)
    }

    fn finalize(self) -> postcard::Result<&'a [u8]> {
        self.input.finalize()
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::{EdgeId, FragmentId, StationId};

    fn decode_snapshot(link: Link, tensors: Vec<Bytes>) -> Result<Message, Rejection> {
        let snapshot = Message::Snapshot { edge: EdgeId(1), fragment: FragmentId(0), tensors };
        Decoder { link, max_len: 1 << 20, max_structure_len: 1000 }.decode(&snapshot.encode())
    }

    #[test]
    fn a_long_vector_is_decoded_and_a_long_list_of_nothing_is_not() {
        let parent = Link::Out(StationId(1));
        assert!(decode_snapshot(parent, vec![vec![7; 100_000].into()]).is_ok());
        assert_eq!(decode_snapshot(parent, vec![Bytes::new(); 2000]), Err(NOT_A_MESSAGE));
    }

    #[test]
    fn the_direction_is_checked_before_the_body_is_read() {
        let from_child = decode_snapshot(Link::In(StationId(1)), vec![Bytes::new(); 2000]);
        assert!(matches!(from_child, Err(Rejection::Forbidden(_))));
    }
}
