//! Making a node from the disk: at a start, and again whenever it finds its memory corrupt.

use relaywood_proto::{
    Corruption, File, Halt, Micros, Node, NodeConfig, SECOND, SealedMetadata, StationId,
};

use crate::disk::StateFolder;
use crate::{Config, Result};

/// A machine on which more bits than this flip within `FAULTY_WITHIN` is not restarted again.
const MOST_FLIPS: usize = 3;
const FAULTY_WITHIN: Micros = 3600 * SECOND;

pub fn restore_node(
    config: &mut Config,
    me: StationId,
    state: &mut StateFolder,
    now: Micros,
) -> Result<Node> {
    let node_config = NodeConfig {
        genesis: config.genesis.clone(),
        me,
        seed: rand::random(),
        keys: Box::new(config.identity.clone()),
        weights: config.weights.as_deref(),
    };
    let mut failure = None;
    let mut read = |file| {
        let records = state.read(file).map_err(|error| failure = Some(error)).unwrap_or_default();
        let stand_in = config
            .sealed_metadata
            .as_ref()
            .filter(|_| file == File::Metadata && records.is_empty());
        stand_in.map_or(records, SealedMetadata::records)
    };
    let mut node = Node::new(node_config, &mut read, now);
    failure.map_or(Ok(()), Err)?;
    node.speak_up_to(crate::newest_version());
    state.halt.inspect(|cause| node.halt(*cause));
    // The first weights serve a restart before the first checkpoint too, if there is room for them.
    config.weights.take_if(|_| config.genesis.settings.layout.is_large());
    Ok(node)
}

/// When the station has lately found flipped bits.
#[derive(Default)]
pub struct RecentFlips(Vec<Micros>);

impl RecentFlips {
    /// Notes one more, and fails if that is too many.
    pub fn note(&mut self, now: Micros, part: Corruption) -> Result<(), Halt> {
        self.0.retain(|at| now - at < FAULTY_WITHIN);
        self.0.push(now);
        if self.0.len() > MOST_FLIPS { Err(Halt::FaultyMachine(part)) } else { Ok(()) }
    }
}
