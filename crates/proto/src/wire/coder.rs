//! The entropy coder for vectors: tabled asymmetric numeral systems (Duda, 2013).
//!
//! A value is split into a *token*, which is its sign, its length and its top three bits, and the
//! *plain* bits below those. Tokens are coded by how often they occur in their block. That comes within
//! about 0.03 bits a value of the entropy of a bell-shaped distribution of any width.

use std::array::from_fn;

use multiversion::multiversion;
use serde::{Deserialize, Serialize};

const TOKENS: usize = 256;
/// The coder's states. Each token is given a share of them.
const STATE_BITS: u32 = 10;
const STATES: usize = 1 << STATE_BITS;
/// Values take turns between this many states, so that a processor works on several at once.
const LANES: usize = 4;
/// The stream is read and written eight bytes at a time, of which this many bits are sure to be new.
const WORD_BITS: u32 = 56;

/// Some values, coded on their own.
#[derive(Serialize, Deserialize)]
pub(crate) struct Block<'a> {
    len: usize,
    /// The states that each token has.
    shares: Vec<u16>,
    /// Where the encoder ended. The decoder works back from there to zero.
    states: [u16; LANES],
    bits: usize,
    /// For each value, the bits that its state shed and then its plain bits.
    #[serde(serialize_with = "as_bytes")]
    stream: &'a [u8],
}

fn as_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

#[inline(always)]
fn token(value: i32) -> u8 {
    let size = value ^ (value >> 31);
    // A float is a length and top bits already. Some lower bits are cleared, so that it cannot round up.
    let float = ((size & !(size >> 8)) as f32).to_bits() as i32;
    let class = if size < 8 { size } else { (float >> 21) - 4 * 128 };
    (2 * class - (value >> 31)) as u8
}

fn plain_bits(token: usize) -> u32 {
    (token as u32 / 8).saturating_sub(1)
}

/// The value that has this token, and plain bits that are all zero.
fn least(token: usize) -> i32 {
    let top = token as i32 / 2 - 4 * plain_bits(token) as i32;
    (if token.is_multiple_of(2) { top } else { !top }) << plain_bits(token)
}

/// The most bits that a value takes.
fn widest(shares: &[u16]) -> u32 {
    STATE_BITS + plain_bits(shares.len() - 1)
}

#[inline(always)]
fn low_bits(word: u64, count: u32) -> u64 {
    word & !(!0 << count)
}

/// Shares out the states in proportion to the counts, with at least one for any token that occurs.
fn share_out(tokens: &[u8]) -> Vec<u16> {
    // Neighbours are often alike, and would wait for each other at one counter.
    let mut counts = [[0u32; LANES]; TOKENS];
    let (groups, rest) = tokens.as_chunks::<LANES>();
    for group in groups {
        (0..LANES).for_each(|lane| counts[usize::from(group[lane])][lane] += 1);
    }
    rest.iter().for_each(|token| counts[usize::from(*token)][0] += 1);
    let share = |counts: [u32; LANES]| match counts.iter().sum::<u32>() as usize {
        0 => 0,
        count => ((count * STATES + tokens.len() / 2) / tokens.len()).max(1) as u16,
    };
    let mut shares = counts.map(share).to_vec();
    shares.truncate(shares.iter().rposition(|share| *share > 0).map_or(0, |last| last + 1));
    let total: u16 = shares.iter().sum();
    for _ in 0..total.abs_diff(STATES as u16) {
        let largest = shares.iter_mut().max().expect("a block is not empty");
        *largest = if total > STATES as u16 { *largest - 1 } else { *largest + 1 };
    }
    shares
}

/// Each state's token, and a number from that token's share up to twice it, rising with the state.
fn deal(shares: &[u16]) -> impl Iterator<Item = (usize, u32)> {
    // An odd stride meets every state once, and this one, by the golden ratio, spreads them evenly.
    const STRIDE: usize = 633;
    let (mut owners, mut state, mut next) = ([0u8; STATES], 0, [0; TOKENS]);
    for (token, &share) in shares.iter().enumerate() {
        next[token] = u32::from(share);
        for _ in 0..share {
            state = (state + STRIDE) % STATES;
            owners[state] = token as u8;
        }
    }
    owners.into_iter().map(usize::from).map(move |token| {
        next[token] += 1;
        (token, next[token] - 1)
    })
}

/// How to encode one token.
#[derive(Clone, Copy, Default)]
struct Encoding {
    /// Added to a state, it leaves the number of bits to shed in the upper half.
    shedding: u32,
    /// Added to what is left of the state, it gives a place in the list of next states.
    place: u32,
    plain_bits: u32,
    plain_mask: u32,
}

/// Its states run from [`STATES`] to twice that.
struct Encoder {
    encodings: [Encoding; TOKENS],
    next: [u16; STATES],
    states: [u32; LANES],
    stream: Vec<u8>,
    bits: usize,
}

impl Encoder {
    fn new(shares: &[u16], len: usize) -> Encoder {
        let (mut encodings, mut first) = ([Encoding::default(); TOKENS], 0u32);
        for (token, share) in shares.iter().map(|share| u32::from(*share)).enumerate() {
            let most = STATE_BITS - share.max(1).ilog2();
            encodings[token] = Encoding {
                shedding: (most << 16).wrapping_sub(share << most),
                place: first.wrapping_sub(share),
                plain_bits: plain_bits(token),
                plain_mask: !(!0 << plain_bits(token)),
            };
            first += share;
        }
        let mut next = [0; STATES];
        for (state, (token, number)) in (STATES as u16..).zip(deal(shares)) {
            next[encodings[token].place.wrapping_add(number) as usize] = state;
        }
        let stream = vec![0; len * widest(shares) as usize / 8 + 8];
        Encoder { encodings, next, states: [STATES as u32; LANES], stream, bits: 0 }
    }

    /// Encodes groups of `N` values, of which `FIT` are sure to fit in a word.
    #[inline(always)]
    fn put<const N: usize, const FIT: usize>(&mut self, values: &[i32], tokens: &[u8]) {
        let (mut states, stream) = (self.states, &mut self.stream[..]);
        let (mut at, mut filled) = (self.bits / 8, self.bits as u32 % 8);
        let mut word = u64::from(stream[at]);
        for (values, tokens) in values.as_chunks::<N>().0.iter().zip(tokens.as_chunks::<N>().0) {
            for lane in 0..N {
                let (state, encoding) = (states[lane], &self.encodings[usize::from(tokens[lane])]);
                let shed_bits = state.wrapping_add(encoding.shedding) >> 16;
                let place = (state >> shed_bits).wrapping_add(encoding.place);
                states[lane] = self.next[place as usize % STATES].into();
                word |= low_bits(state.into(), shed_bits) << filled;
                filled += shed_bits;
                word |= u64::from(values[lane] as u32 & encoding.plain_mask) << filled;
                filled += encoding.plain_bits;
                if (lane + 1) % FIT == 0 {
                    stream[at..at + 8].copy_from_slice(&word.to_le_bytes());
                    (at, word) = (at + filled as usize / 8, word >> (filled & WORD_BITS));
                    filled %= 8;
                }
            }
        }
        (self.states, self.bits) = (states, 8 * at + filled as usize);
    }
}

/// The encoding of a [`Block`] of these values, of which there is at least one.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2"))]
pub(crate) fn encode(values: &[i32]) -> Vec<u8> {
    let mut tokens = vec![0; values.len()];
    tokens.iter_mut().zip(values).for_each(|(slot, value)| *slot = token(*value));
    let shares = share_out(&tokens);
    let mut encoder = Encoder::new(&shares, values.len());
    match WORD_BITS / widest(&shares) {
        4.. => encoder.put::<LANES, 4>(values, &tokens),
        2.. => encoder.put::<LANES, 2>(values, &tokens),
        _ => encoder.put::<LANES, 1>(values, &tokens),
    }
    let rest = values.len() / LANES * LANES;
    encoder.put::<1, 1>(&values[rest..], &tokens[rest..]);
    let (states, bits) = (encoder.states.map(|state| state as u16 - STATES as u16), encoder.bits);
    let stream = &encoder.stream[..bits / 8 + 8];
    crate::encode(&Block { len: values.len(), shares, states, bits, stream })
}

/// What one state says.
#[derive(Clone, Copy, Default)]
struct Decoding {
    least: i32,
    next: u16,
    shed_bits: u8,
    plain_bits: u8,
}

struct Decoder<'a> {
    decodings: [Decoding; STATES],
    states: [u16; LANES],
    stream: &'a [u8],
    bits: usize,
}

impl Decoder<'_> {
    /// Undoes [`Encoder::put`].
    #[inline(always)]
    fn take<const N: usize, const FIT: usize>(&mut self, values: &mut [i32]) -> Option<()> {
        let (mut states, mut bits) = (self.states, self.bits);
        for values in values.as_chunks_mut::<N>().0.iter_mut().rev() {
            for first in (0..N / FIT).rev().map(|word| word * FIT) {
                let decodings: [&Decoding; FIT] =
                    from_fn(|lane| &self.decodings[usize::from(states[first + lane]) % STATES]);
                let widths = decodings.iter().map(|d| usize::from(d.shed_bits + d.plain_bits));
                bits = bits.wrapping_sub(widths.sum());
                let bytes = self.stream.get(bits / 8..bits / 8 + 8)?.try_into().ok()?;
                let mut word = u64::from_le_bytes(bytes) >> (bits % 8);
                for (lane, decoding) in (first..).zip(decodings) {
                    states[lane] = decoding.next | low_bits(word, decoding.shed_bits.into()) as u16;
                    word >>= decoding.shed_bits;
                    values[lane] =
                        decoding.least | low_bits(word, decoding.plain_bits.into()) as i32;
                    word >>= decoding.plain_bits;
                }
            }
        }
        (self.states, self.bits) = (states, bits);
        Some(())
    }
}

/// Fills `values`, unless the block is of another length or was not made by [`encode`].
#[multiversion(targets("x86_64+avx2+bmi1+bmi2"))]
pub(crate) fn decode(block: &Block, values: &mut [i32]) -> Option<()> {
    let Block { len, ref shares, states, bits, stream } = *block;
    let total: usize = shares.iter().map(|share| usize::from(*share)).sum();
    let fits = len == values.len() && stream.len() == bits / 8 + 8;
    (fits && shares.len() <= TOKENS && total == STATES).then_some(())?;
    let mut decoder = Decoder { decodings: [Decoding::default(); STATES], states, stream, bits };
    for (decoding, (token, number)) in decoder.decodings.iter_mut().zip(deal(shares)) {
        let shed_bits = STATE_BITS - number.ilog2();
        *decoding = Decoding {
            least: least(token),
            next: (number << shed_bits) as u16 - STATES as u16,
            shed_bits: shed_bits as u8,
            plain_bits: plain_bits(token) as u8,
        };
    }
    decoder.take::<1, 1>(&mut values[len / LANES * LANES..])?;
    match WORD_BITS / widest(shares) {
        4.. => decoder.take::<LANES, 4>(values)?,
        2.. => decoder.take::<LANES, 2>(values)?,
        _ => decoder.take::<LANES, 1>(values)?,
    }
    (decoder.bits == 0 && decoder.states == [0; LANES]).then_some(())
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    fn decode(bytes: &[u8], len: usize) -> Option<Vec<i32>> {
        let mut values = vec![0; len];
        super::decode(&postcard::from_bytes(bytes).ok()?, &mut values).map(|()| values)
    }

    /// Nearly normal, with this deviation.
    fn bell(rng: &mut StdRng, len: usize, deviation: f32) -> Vec<i32> {
        let mut normal = || (0..12).map(|_| rng.random::<f32>()).sum::<f32>() - 6.0;
        (0..len).map(|_| (normal() * deviation).round() as i32).collect()
    }

    #[test]
    fn values_of_every_width_come_back() {
        let rng = &mut StdRng::seed_from_u64(0);
        let edges = (0..32).flat_map(|bit| [1 << bit, -1 << bit, !(1 << bit), !(-1 << bit)]);
        let mut cases = vec![edges.collect(), vec![0; 9], vec![i32::MIN; 5]];
        for len in (1..300).chain([70_001]) {
            cases.push((0..len).map(|_| rng.random::<i32>() >> rng.random_range(0..32)).collect());
        }
        for values in cases {
            assert_eq!(decode(&encode(&values), values.len()), Some(values));
        }
    }

    #[test]
    fn the_size_is_close_to_the_entropy() {
        let rng = &mut StdRng::seed_from_u64(0);
        for deviation in [0.2, 0.4, 1.0, 10.0, 180.0] {
            let mut values = bell(rng, 1 << 16, deviation);
            let (len, size) = (values.len() as f64, encode(&values).len() as f64);
            values.sort();
            let shares = values.chunk_by(|a, b| a == b).map(|run| run.len() as f64 / len);
            let entropy: f64 = shares.map(|share| -share * share.log2()).sum();
            assert!(8.0 * size / len < entropy + 0.05, "{} for {entropy}", 8.0 * size / len);
        }
    }

    #[test]
    fn damaged_blocks_are_decoded_or_refused_without_a_panic() {
        let rng = &mut StdRng::seed_from_u64(0);
        let sound = encode(&bell(rng, 101, 1e8));
        let refused = (0..20_000).filter(|_| {
            let mut bytes = sound.clone();
            bytes[rng.random_range(0..sound.len())] = rng.random();
            decode(&bytes, 101).is_none()
        });
        assert!(refused.count() > 1000);
    }
}
